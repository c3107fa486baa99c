# In a large cluster, a copy could be only in memory for 1.16 s

Cured. Found by [the simulation of whole ingest nodes](../ingest-stance.md), on seed 246, with entries of 0.4 s. A crash at that moment would have cost more than the promised second.

**Cause.** Three waits added up, and each was within its own limit.

| wait | s |
| --- | --- |
| in the socket, since a steady feed is read only every other tick | 0.36 |
| for a receipt from a node that had just crashed | 0.4 |
| for a log that had just stalled, before the parcel went to the disk | 0.4 |

A parcel was written at once only if a copy had waited over 0.5 s. With entries of 0.2 s, the same sum could reach 1.0 s before the disk began.

| option | seed 246 | why |
| --- | --- | --- |
| As it was | 1.16 s | |
| At each tick, write what was read over 0.5 s ago | 0.96 s | It can reach 1.0 s, and leaves the disk no time. |
| Write at once whatever waited 0.4 s | not run | Such copies are common with long entries, so most entries would be written to the disk first. |
| **Write it 0.5 s after it was read, by a timer** | 0.86 s | At worst 0.9 s. A log that commits in 0.1 s costs no write. |

The disk's own time comes on top, and the simulation's disk takes under a millisecond. The extra writes in a large cluster were not measured.

Test: `test_a_copy_that_waits_for_a_crashed_nodes_receipt_leaves_the_disk_time` in tests/live/ingest/test_simulation.py.
