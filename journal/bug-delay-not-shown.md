# No status covers what a feeder's kernel holds after a cut

**Open.** Known from [our own fault checks](fault-checks.md). After a machine is cut from everyone for 20 s, feeders' kernels resend at
doubling intervals, about 33 and 67 s after the cut began. Until then the ingest node is healthy and has nothing, so statuses say that all
is on time: 87,212 deliveries at peak were late under them.

Two promises meet here. `delayed` or `partial` must hold while such a verdict is missing, and neither may hold from 20 s after the repair.
A resend 47 s after the repair breaks one of them, whatever the status says. The first is the safer to keep.

The gateway knows only the logs, so the word must come from the ingest node. It could count as behind while a connection that it sent
away is still open. That was rejected before, since one dead feeder would keep it on. Keep-alive probes should tell the two apart: a dead
feeder's connection times out, and one that is holding frames answers. This has not been tried. A second connection, or `skywatch feed`,
avoids the wait.

Script: `tests/finds/feeders/delay-not-shown.py`.
