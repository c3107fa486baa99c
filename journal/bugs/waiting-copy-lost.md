# A crash can cost more than the last second of what one connection alone brought

Open. Found by an [independent check](../fault-checks.md#an-independent-check-of-4215cf8f), in which a fifth of the receivers left a tenth of their writes out of each connection, as readsb does on a full socket.
Two receptions, which had gone to one node only, were lost although they were written 1.06 s before it was killed.

**Cause.** The second node lets a copy [wait for a receipt](../second-copies.md), in memory, for up to 1.2 s, or 2 s in the largest clusters. No receipt comes for a frame that the first node never got.
The same holds just after a receiver's other connection has ended. A frame that reached both nodes is safe from the crash of either.

**Untried.**

- End a copy's wait once a later one of its stream has a receipt. That covers left-out frames, but not a connection that has ended.
- Hold waiting copies on the disk after 0.6 s, as slow parcels are. That covers both, but in large clusters ordinary waits may be that long.
- Wait less. Fewer second copies would be dropped between distant data centres.

Test: tests/live/ingest/test_second_copies.py, expected to fail. It loses receptions that were 1.2 s old.
