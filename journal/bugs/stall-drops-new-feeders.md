# A node that stalled while feeders were naming themselves closed them unread

Two [starved clusters](../rerunning-old-bugs.md) lost 31,513 and 192,539 receptions in their first half minute, with no fault and nothing logged.
The connections that we looked at had opened together, and were closed 16 or 32 s later.

**Cause.** A connection has 10 s to name itself. If the node itself stood still for that long, the timer won, though the name and the frames were waiting in the socket.
With nothing read, it passed for a load balancer's health check. Why those nodes stood still was not traced. We had guessed at compiling, but a new installation's ingest nodes now compile nothing once feeders come.

**Cure.** The deadline now ends only the waiting. What has come is always read.
A second timer could do the same to a feeder that had just enrolled, while the node asked who may feed. That wait has a limit of its own, so the timer is gone.

**On a cluster,** with `crowded` and one connection, we froze one ingest node for 16 s, after it had accepted its 700 feeders and before they named themselves.
Without the cure it lost 122,095 receptions (seed 9413), and with it none (9414). A freeze from before they dialled lost none either way (9412, 9403), so our first staging proved nothing.

Tests: tests/live/ingest/test_acceptor.py.
