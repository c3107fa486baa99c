# An orderly stop killed an ingest node that was still reading

Found twice, by independent tests of feeders and of storage. A feeder was delivering a backlog of 3.3 MB when `up` got
SIGTERM, and 53,780 of 141,600 receptions were lost. The supervisor gave every node 5 s, and ingest may need 25.

A longer grace alone would have passed both tests, and left four more ways to lose the same frames:

| seen | cure |
| --- | --- |
| At 320 KiB/s, 20 s reads 6.5 MB. Ten minutes of the busiest radio are 39 MB. | A stopping node grants each connection that much at once, and enlarges its socket. |
| A backlog that never filled the socket counted as calm, so the node gave up after 3.5 s. | A full first read, or a reception flagged as backlog, is not calm. |
| A node that was full did not parse what it had taken from the connections that it closed. | A stopping node reads even then. |
| After 5 s it ended, whether or not its disk had the rest. | It waits up to 30 s for the log or the disk. |

The first idea was that any byte read is not calm. But a feeder that never reads sends bytes for ever, so every stop with
one such feeder would have taken the full 20 s.

The supervisor now gives ingest 75 s, which is under systemd's 90. Both tests lose nothing. The cost is that a stuck
ingest node holds a stop up for 75 s, not 5. The node's own limit later rose to 72 s, which left a busy machine only 3 s to spare.
So the supervisor's is now 105 s, and the service unit's 150 s.

**Using the whole grace.** Reading ended after 20 s, to leave 30 for the disk. But the two go on side by side, so it now reads for 60 s, and waits for the disk until 72 s.
Both are seconds and not ticks, since a slow machine's ticks would outlast the supervisor's patience. A stop also ended after three calm seconds, though its port still had connections to hand over, and a port
closed on connections that it could not accept for want of files. Both now wait, for up to 10 s. The cost is that a flood holds a stop up for 60 s.

All that has reached the node's kernel by then is recorded. What a feeder has still not sent after 60 s is lost, since a machine that shuts down will not wait.

Tests: tests/live/ingest/test_draining.py, and the last two of tests/live/ingest/test_failures.py.
