# A crash can cost more than the last second of what one connection alone brought

Cured in simulation. Found by an [independent check](../fault-checks.md#an-independent-check-of-4215cf8f), in which a fifth of the receivers left a tenth of their writes out of each connection, as readsb does on a full socket.
Two receptions, which had gone to one node only, were lost although they were written 1.06 s before it was killed.

**Cause.** The second node used to let a copy [wait for a receipt](../second-copies.md), in memory, for up to 1.2 s, or 2 s in the largest clusters. No receipt comes for a frame that the first node never got.
The same holds just after a receiver's other connection has ended. A frame that reached both nodes is safe from the crash of either.

**Options.**

- End a copy's wait once a later one of its stream has a receipt. That covers left-out frames, but not a connection that has ended.
- Hold waiting copies on the disk after 0.6 s, as slow parcels are. That covers both, but in large clusters ordinary waits may be that long.
- **Wait less.** Chosen, and the only one tried: a copy is in an entry that ends within 0.8 s of its hearing. That costs nothing where entries end every 0.2 s, but [larger clusters pay](long-entries-keep-twins.md).

**That was not enough.** The wait leaves 0.2 s to commit. If the log did not answer, a parcel went to the disk 0.4 s after the sieve passed it, however long it had waited there.
The greatest age of a copy that was in neither the log nor the disk, in the tests' simulation (three data centres; seeds 101 and 102):

| entries | the log answers | the node is cut off |
|-|-|-|
| 0.2 s | 0.77 s | 1.15 s |
| 0.4 s | 0.72 s | 1.11 s |
| 0.6 s | 0.62 s | 0.77 s |

A late connection's copy waited up to 0.8 s from its reading, which may be a tick after it arrived. That left no time to commit, so the tick now counts towards its wait.
A parcel with a copy that has waited over 0.5 s now goes to the disk at once. What those writes cost a large cluster is not measured.

[Spares](../spares.md) have since replaced these waits by one deadline. On seeds 200 to 299 of the simulation of whole nodes, no copy was only in memory for over 0.80 s.

Test: tests/live/ingest/test_second_copies.py. It used to lose receptions that were 1.2 s old. It also cuts the node off.
