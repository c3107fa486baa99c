# No status covered what a feeder's kernel held after a cut

**Limit.** Cured, but for two limits, in which `partial` is shown in both worlds. Known from [our own fault checks](../fault-checks.md). After a machine is cut from everyone for 20 s, feeders' kernels resend at
doubling intervals, about 33 and 67 s after the cut began. Until then the ingest node is healthy and has nothing, so statuses said that all
was on time: 87,212 deliveries at peak were late under them.

Two promises meet here. `delayed` or `partial` must hold while such a verdict is missing, and neither may hold from 20 s after the repair.
A resend 47 s after the repair breaks one of them, whatever the status says. The first is the safer to keep.

| option | outcome |
| --- | --- |
| Count as behind while a connection that was sent away is open | One feeder that never reads keeps it on for good. |
| Keep-alive probes alone | They show that a feeder is alive, not that it holds frames. |
| Make the feeder's kernel resend at once | We found nothing that a server may send to reset that timer. |
| **Ask our kernel when each connection's last bytes came** | Kept, in live/ingest/delays/resends.py. |

If most connections that were sending stopped just as the node was cut off or paused, the path was cut. The log then says that more is to come, which operators see as
`partial`, until each of them has delivered or closed. Receivers that feed another node too are not waited for. One that never does is given up after three times the
outage, which is two resends, and after 120 s at most.

In `local --world small --seed 5 unplug-machine`, the last late verdict came 13.6 s after the repair, and `partial` ended at 15.4 s. Both promises held.

**A paused machine.** A node that was paused could not tell whether its kernel had run on. If it had, feeders that fell quiet just then hold nothing, and a long wait would be a false `partial`. So it waited only 15 s.
Its kernel now probes each quiet feeder every 4 s, and the time of the last answer tells the two apart. We stopped a machine's processes and unplugged it for 40 s, on the small world: 486 deliveries were late
under no status before, and none after. A machine that wakes probes at once, so an answer in the last 0.2 s counts as none. We did not pause a real virtual machine.

**A dead feeder** held `partial` for the whole wait, up to 120 s. One that answers no probe for 9 s after the repair is no longer waited for, until it answers again.

**The cost.** Two small packets every 4 s on an idle connection.

**A cut from the feeders alone** showed nothing at all, since the node still reached its peers and so saw no outage. In `local --world small --seed 9110 cut-feeders`, 383 deliveries came up to 33 s late under no status.
Silence alone cannot be the sign, as feeders may be idle, and the probes every 4 s come too late. So up to 15 connections are probed every second (live/ingest/delays/partition_probe.py).
If most of those have answered nothing for 2.5 s, the wait above begins. The same run then had none, and `partial` ended 15 s after the repair. Probing all of them so often would cost a large crowd four times the packets.

Both runs also broke "recorded once", by 5 and 9 receptions. Their feeders' buffers filled just after the repair, before their kernels resent, and they hung up. That is a stated limit of one connection, which the check excuses only during a fault.

**A choked link** had seemed harmless, since `choke-link` and `choke-machine` also hold up the node's log. `choke-feed-port` holds only its feeders, to about a third of what they need, for 25 s.
Most still answer, so the lookouts see no cut. But their counters show the queue, and a node now counts as behind while over a quarter of those that it hears are 2.5 s late (live/ingest/delays/congestion.py).
A majority would be too slow a sign: of 24 feeders, 15 owed frames after 5 s, and only 3 had delivered late ones. One run each, on the small world:

| after the queue has gone, silent feeders are waited for | seed | late under no status | the last late verdict; the end of `partial`, in seconds after the repair |
| --- | --- | --- | --- |
| no rule at all | 9406 | 115, by up to 40 s | 19.3; never shown |
| 15 s, since they may be idle | 9407 | 6 | 20.1; 18.9 |
| **the same, but busy ones as after a cut** | 9409 | 0 | 24.2; 26.0 |
| | 9411 | 0 | 10.2; 20.3 |

The rule never fired in ten minutes each of 18 scenarios, with 16 receivers to a node. It takes 64 µs a tick at peak, or 0.3% of the node's time. Two of the four runs lost two receptions, in the way just described.

**With no counters** that rule saw nothing. We tried two other signs, in `local --world counterless --seed 9412 choke-feed-port`, one run each:

| a receiver is held up if, for a second | late under no status | the last late verdict; the end of `partial`, in seconds after the repair |
| --- | --- | --- |
| no rule | 260, by up to 35 s | 11.9; never shown |
| its stream breaks off within a frame | 228 | 19.5; never shown |
| **our kernel holds its packets behind one that is missing** | 0 | 18.8; 19.2 |

The first had worked on a queue in the feeders' own kernel, for 18 of 24 connections. But with a distant queue, small writes leave whole and are resent whole.
The second costs a system call a tick for each counterless feeder that sent no position in it.
An independent test of it found that connections which died with a packet missing kept `partial` on for its whole run. One that has answered no probe for 9 s now does not count.
That case then had about 10 s of `partial`. Seed 9413 of the choke had none late under no status, but `partial` ended 21.8 s after the repair, and the last late verdict came at 20.0.

**A pause that stops the machine's clock** leaves no gap in its uptime or its kernel's timers. The only sign is the leap as it learns the time again, which now begins the same wait. That is tested with a stepped clock, and not on a real virtual machine.

**A queue that drops nothing** in front of feeds with no counters has one sign: they send less. Each feed's usual flow is now the median of its last four minutes, in frames of every kind, since jamming takes positions away and leaves the other frames.
A feed of several aircraft is held up once it owes 0.4 s of that flow below half of it, and until it has made that up. The quarter rule above then applies (live/ingest/delays/flows.py).

| considered | why not |
| --- | --- |
| The flow in the last few seconds | It ends as the choke does, though the queue has yet to drain. |
| Counting silence | A feed that stops is a cut, which probes show, or a radio that is off. So the debt is reckoned only as bytes come. |
| A mean as the usual flow | One backlog of ten minutes would make the next minutes a collapse. |
| The kernel's estimate of the round trip | It shows no queue in the feeder's own socket, or behind a proxy. |

In the tests' crowd of 40, a fall to a third shows within 3 s, when its frames are 2 s late. A fall to 0.6, a dusk of ten minutes, batches of 2 s, a backlog and chance at 16 frames a second show nothing.

**Restarts.** A node forgot which `skywatch feed`s it had, so after a restart of all machines nothing covered their spools until they dialled. It now keeps their rows in a file.
And a restarted node can give all that it held in one entry, which then tells of no backlog. A scorer that had restarted too had seen no earlier entry that did, and called that tick on time while the engine still held its messages.
That fits statuses that were once seen to say "on time" for a second, among verdicts 48 s old. A tick is now `partial` if it takes any reception that is 3 s old. Four restarts of everything on the old release did not show it, so the cause is read from the code, and staged in a test. Six restarts in two series, with no counters, then broke no promise.

**The limits.** In one world a feeder's kernel holds frames for 25 s after the repair. In the other its radio has fallen idle. Both answer probes and send nothing, so `partial` stays on.
Likewise a sky that loses over half of its aircraft at once is `partial` for up to two minutes, where receivers have no counters.
No status covers a queue that drops nothing and passes over half of a counterless flow, or one in front of a minority of a district. Those count as feed delay.
We once filed any queue in front of under a quarter of a node's feeders here too, but [that was a bug](regional-queue-says-on-time.md).

Tests: tests/live/ingest/test_resends.py and test_congestion.py stage those worlds. Others are in test_node.py and test_farewells.py, and are the last of tests/feed/test_feeder.py and tests/live/scoring/test_pacer.py.
