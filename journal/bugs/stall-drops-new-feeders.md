# A node that stalled while feeders were naming themselves closed them unread

Cured in a test, and not yet run again on a cluster. Two [starved clusters](../rerunning-old-bugs.md) lost 31,513 and 192,539 receptions in their first half minute, with no fault and nothing logged.
The connections that we looked at had opened together, and were closed 16 or 32 s later.

**Cause,** from the code and a staged stall. A connection has 10 s to name itself. If the node itself stood still for that long, the timer won, though the name and the frames were waiting in the socket.
With nothing read, it passed for a load balancer's health check. Why those nodes stood still was not traced. They were newly installed, and some of intake compiles at its first use.

**Cure.** The deadline now ends only the waiting. What has come is always read.

Test: tests/live/ingest/test_door.py.
