# Two connections could lose receptions

Fixed, but for a feeder that will not part its connections, which is a limit. Found by the project's own fault runs: 5 receptions at peak on c22825b, and 4,920 that were never sent while a
restart took 25 s. Neither record was kept, neither was traced, and the peak was not run again. Six ways to lose them are gone.

**Moving one of the two.** To even the nodes out, one connection was moved while the other was sending. If that other's machine failed before the feeder had dialled again,
both were down. [Three cures](../two-connections.md#three-more-ways-to-move-the-wrong-one) had narrowed that window, and none could close it. Such connections are
[no longer moved](sent-on-feeder-loses.md) unless the node is slow or has more than it is planned for. Whether this was the cause of the 5 is a guess.

**An idle feeder that never reads.** `local --feeders mixed --route twice --seed 93100 --each 3 crash-while-spreading rolling-restart flood` lost 82 of 2.9 million, all in the
rolling restart. They were the first writes of 11 receivers that had written only a heartbeat every 30 s. Such a feeder learns of a close only when a write fails, and
`status` had passed after 15 s, so both its connections were reset in turn.

| option | outcome |
| --- | --- |
| Let the sockets outlive the process | An upgrade restarts the supervisor too. And a node that is stopped for good would hold its feeders, who have somewhere better to go. |
| Wait a fixed 75 s after each restart | Every restart pays, also with no such feeder. |
| **Count the 15 s only while that receiver is sending** | Kept, up to 75 s, so that `status` still passes within 120 s. Nodes now also report idle connections, so the wait ends as soon as the last is back. |

An idle feeder that dials the node which has its other connection was never reset, since only live frames showed that the two carried the same. Now it is also reset
if both fell quiet together. The cost is that `status` can take up to 75 s after a node returns. A feeder that writes less often than every 30 s may need longer.

**A killed node's plain close.** The kernel closed its sockets politely, so a feeder's next write succeeded and was lost. They now end in a reset.

**Both on one node.** The node asks them to part every 10 s, but cannot choose where a feeder dials. `status` waited for one or two requests. It now waits for seven if the two
have been apart before.

**A rest after a cut.** An independent check lost 483 receptions to a kill 21 s after a cut had healed. A node that had refused feeders asked for none for 30 s, and parting
used the same signal, and then waited 4 s more. The rest protects a slow machine from a crowd, which is not worth leaving every receiver on one machine. Parting now needs only a node that
keeps up and is not slow. With `tests/finds/record/load.py --machines --connections 2 --faults cut:m1:15:8,kill:m2:44:6`, on 30 receivers, 127 were lost before and none after. The
connections parted 7 s after the repair.

We first parted them at the first report. Two stations with one UUID then [took turns](shared-uuid-takes-turns.md), so two connections now stay together for 4 or 10 s first. That is the cost:
with three nodes, a crash leaves some receivers on one machine for 4 s, where it had been about 1.

**Two nodes of one machine.** They counted as two places, so such connections were never parted, and `status` passed. We found that by reading. Reports now name their machine.

**After a removal.** `local --world small --feeders mixed --route twice --seed 88204 remove-machine` lost 1,957 receptions, and 238 when we ran it again. The feeders had known only the removed machine and one other,
so both connections were on that one, and `status` had its alarm. The test gave them new addresses and killed that machine 15 s later. A node asks every 10 s, and eight slow or deaf feeders had come straight back to it on their one try.
Asking sooner gives more tries but no certainty, so the test was wrong to count them as feeding two machines. It now waits for the alarm to end, and fails if that takes 90 s. Two runs then lost nothing, and the first
found [another bug](removal-slows-slices.md).

**A new pair.** `status` passed, with no alarm, for the first 15 s of a pair that came to one machine over 75 s after any change of nodes. It now fails until they part or the alarm is raised.
Both must be sending, or every redial that left a dead connection behind would fail it.

**What is left.** `status` can pass while both connections are on one machine, for a pair that will not part.
A server can only close a connection. The feeder chooses where it dials, so one that comes back every time feeds one machine, which is outside the promise. `status` passes with an alarm that counts them. Failing for as
long as it lasts was rejected, since one volunteer who gives the same address twice would then fail `status` for good.

Tests: those about waiting in tests/live/ingest/test_peers.py, and about parting, deaf feeders and a killed node in tests/live/ingest/test_node.py. For what is left,
`test_two_connections_that_will_not_part_raise_an_alarm_for_as_long_as_that_lasts`.

**The two worlds.** A feeder that knows one address, and one that knows several and has picked the same again, dial alike. No server can move the first, so the safe answer is to keep asking, and to say so.

**Independent check.** The removal faults' longer wait was read, not run. It brings about the state that the promise is for, changes no limit, and fails if connections stay together. No run now kills a machine while that alarm stands.
