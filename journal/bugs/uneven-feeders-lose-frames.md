# With uneven feeders, a few receptions went unrecorded as data centres failed

**Open.** Every loss that has been traced was inside the feeder, or in a crashed node's last second. The first records are gone. Of [eight clusters at peak](../failing-over-far-apart.md#the-second-eighteen), five ran with `--uneven`. The other three lost nothing that was written, but one had a case of the second row.

| what | when |
| --- | --- |
| 56 receptions were written, and are not in the export. | 28.8 to 30.8 s into a freeze of 30 s |
| 406 frames of three receivers went to no connection. | For 2 s each: about 20 s after a freeze, 5 s after power came back, and late in a healed machine's run |
| 74 receptions were exported twice. | Nearly all in cuts and freezes |

Each of the four losses lasts about 2 s. That is also how long readsb thins its output after its socket was full, so the feeders may have dropped them. Or two nodes may each have closed one of a receiver's connections.
We read the rules that prevent that, and found no way round them. The records did not keep which connections had those frames, which is the first thing to mend.

A later [independent check](../fault-checks.md) traced like rows on small clusters. All its 122 lost receptions were dropped at the feeders, by a link that still lagged after a fault.
Its two doubled ones were of repeated bytes: a live verdict had named one connection's copy, and a backlog's late verdict the other's.

**Looking again.** Three freezes of a data centre, of 40 s each, with 300 uneven receivers (`datacenters --machines 3 --world medium --uneven --seed 4001`) lost none that was owed, of 2.7 million. We then staged each row alone:

| staged | outcome |
| --- | --- |
| 300 single connections of 2 to 8 kB/s, to a node that was frozen for 31 s | 96 of 108,702 writes were not recorded. Each was the one write that its feeder's full socket had refused, and that it threw away on hanging up 5 s later. They fell within 4 s, as sockets of like feeders fill together. None that a kernel had taken was lost. |
| A quarter of the peak, on two connections each, to a program that only reads | One receiver's sockets were full at the same moment, and 516 of 6.4 million frames went to neither for the next 4 s. No cluster took part. `bench peak` counts such frames as dropped. |

The rig counts a refused write as written, and excuses it only if the socket filled before the fault's recorded end. A woken node may first wait 2 s for the registry, which fits the first row's times.
The check is as strict as before, but now says of each lost reception whether it left its feeder, and which nodes had it.

In the large runs, one export and two replays said that no archiver had a sound copy of a segment, and worked minutes later. A reader gives each holder 2 s for a first chunk. Untried: ask them all again, for longer, before giving up.

**A way round the rules.** Two nodes [could close a receiver's two connections within a second](parting-loses-frames.md), and a woken node could close a stalled one. That fits the second row's times, after returns, and is cured. So is [a second way](both-nodes-close.md), when two nodes fall behind together.

**A third look,** with `datacenters --machines 3 --world medium --uneven`. "Recorded once" held in both runs:

| seed | faults | sent | not recorded, and excused |
| --- | --- | --- | --- |
| 4002, before that cure | a freeze and a cut, of 40 s | 1,822,885 | 0 |
| 4003, with its first half | a freeze and a loss of power, of 75 s | 3,004,393 | 11,402 |

**Tried.** With a hub's large receive buffer on every socket, a frozen node's kernel takes two minutes of a busy feeder, which it otherwise does not. We did not keep it. Feeders would then stay on a frozen node for minutes,
and all of that would be lost if it were killed, where now they lose a few seconds and move.

**With [every frame traced](flap-drops-feeders-backlog.md).** `datacenters --machines 3 --world medium --uneven --lost 45 --seed 4004 dc2-freezes dc1-loses-power` ran once, on overloaded cores. "Recorded once" held.

| of 2,008,878 receptions, those not recorded | |
| --- | --- |
| dropped by the feeder | 64 |
| in the feeder's kernel when the connection ended, and never acknowledged | 9,163 |
| acknowledged by a node in the second before it crashed | 82 |
| acknowledged by a node at any other time | 0 |

With two like connections, three such faults on seed 4101 left none of 2,558,308 unrecorded.
The uneven run also showed how frames can go to neither connection with no fault of the cluster: the rig's own feeder had no processor for 4 s, and then wrote 6 s of frames in one. A burst like that can fill both sockets.

Tests: `test_all_that_a_feeders_full_socket_took_is_recorded` in tests/live/ingest/test_farewells.py. The two-connection schedule of tests/faults/test_schedules.py has uneven feeders, but its world is small.

An independent review of the tests showed that this is not a proven limit, so its expected failure in tests/live/ingest/test_farewells.py stays. No test stages two worlds, and the size of the server's receive buffer is ours to choose. It also notes that the rig's excuse for a socket that fills after a repair has no bound in time.
