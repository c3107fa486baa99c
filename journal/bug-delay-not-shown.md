# No status covered what a feeder's kernel held after a cut

Open for a paused machine. Known from [our own fault checks](fault-checks.md). After a machine is cut from everyone for 20 s, feeders' kernels resend at
doubling intervals, about 33 and 67 s after the cut began. Until then the ingest node is healthy and has nothing, so statuses said that all
was on time: 87,212 deliveries at peak were late under them.

Two promises meet here. `delayed` or `partial` must hold while such a verdict is missing, and neither may hold from 20 s after the repair.
A resend 47 s after the repair breaks one of them, whatever the status says. The first is the safer to keep.

| option | outcome |
| --- | --- |
| Count as behind while a connection that was sent away is open | One feeder that never reads keeps it on for good. |
| Keep-alive probes | They show that a feeder is alive, not that it holds frames. None is sent while our own farewell is unacknowledged. |
| Make the feeder's kernel resend at once | We found nothing that a server may send to reset that timer. |
| **Ask our kernel when each connection's last bytes came** | Kept, in live/ingest/resends.py. |

If most connections that were sending stopped just as the node was cut off or paused, the path was cut. The log then says that more is to come, which operators see as
`partial`, until each of them has delivered or closed. Receivers that feed another node too are not waited for. A dead feeder is given up after three times the
outage, which is two resends, and after 120 s at most.

In `local --world small --seed 5 unplug-machine`, the last late verdict came 13.6 s after the repair, and `partial` ended at 15.4 s. Both promises held. Four feeders' buffers
filled before their resend, so they gave up with 220 frames that had never left them.

**What is left.** A node that was paused cannot tell whether its kernel ran on. If it did, feeders that fell quiet just then hold nothing, and a long wait would be a
false `partial`. So after a pause it waits only 15 s. A whole machine that was paused for longer than that can still have verdicts late with no status. So can a link
that is choked but not cut. A second connection, or `skywatch feed`, avoids the wait.

Tests: tests/live/ingest/test_resends.py, whose last is expected to fail, and `test_after_a_cut_the_log_says_that_more_is_to_come_until_a_silenced_feeder_resends` in tests/live/ingest/test_node.py.
