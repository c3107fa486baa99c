# With uneven feeders, a few receptions went unrecorded as data centres failed

**Limit.** A plain Beast feeder drops what its full socket refuses, and no server can know of it or ask for it again. [Two tests of two worlds](#why-it-is-a-limit) show that.
Every loss that has been traced was inside the feeder, or in a crashed node's last second. The first records are gone, so those rows were explained, and not traced.

Of [eight clusters at peak](../failing-over-far-apart.md#the-second-eighteen), five ran with `--uneven`. The other three lost nothing that was written, but one had a case of the second row.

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

In the large runs, one export and two replays said that no archiver had a sound copy of a segment, and worked minutes later. A reader gives each holder 2 s for a first chunk. Commands [now ask again](archive-read-gives-up.md).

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

A second run, on seed 4105, added `dc1-is-cut-off`, and had the bound on the excuse that is described below. "Recorded once" held. Four promises of speed did not, with three machines on three cores.

| of 2,773,996 receptions, those not recorded | |
| --- | --- |
| dropped by the feeder | 113 |
| in the feeder's kernel when the connection ended, and never acknowledged | 11,027 |
| acknowledged by a node in the second before it crashed | 156 |
| acknowledged by a node at any other time | 0 |

## Why it is a limit

An independent review objected that no test staged two worlds, and that the size of the receive buffer is ours to choose. There are now two such tests, with real sockets.

**A busy sky or an empty one.** A node is frozen for 120 s. In one world its feeder hears 350 positions a second, and drops what its socket refuses. In the other, the radio hears only what that socket took.
The node reads the same bytes. In both it records all of them, and no uptime covers the freeze, so the silence is evidence of nothing.

**A node that wakes or one that is killed.** The buffer's size must be chosen before the freeze, and until the freeze ends the two worlds are the same. These are the seconds lost of a feeder of 8 kB/s, in a freeze of 120 s.
The bytes that the sockets took were measured. The 5 s are readsb's wait before it hangs up and feeds another node.

| receive buffer | the node wakes | it is killed |
| --- | --- | --- |
| **Linux's usual** | 5 | 23 |
| a hub's, of about 3 MB | 0 | 120 |

No size loses nothing in both. The large buffer's loss is also the worse kind, since the cluster had acknowledged it. And any buffer is full after a longer freeze, when the same 5 s are lost.
So the node keeps the usual one. The expected failure, which asked for the large buffer, demanded the answer that is worse in the second world, and has gone. A second connection, or `skywatch feed`, loses nothing in either.

**The rig's excuse.** A socket that filled after a repair was excused however late, if the write that blocked it was made during the fault. It is now excused for 20 s after the repair, from when every promise holds again.
A kernel resends at doubling intervals, so after a cut of about a minute a socket can fill later than that. The check would then fail, and rightly show that cost.

Tests: tests/live/ingest/test_full_feeders.py, `test_all_that_a_feeders_full_socket_took_is_recorded` in test_farewells.py, and tests/faults/test_tracing.py.
