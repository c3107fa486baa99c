# Large clusters record both connections' copies

**Open,** but much smaller since [spares](../spares.md). It costs bytes and cores, and no answer. The first table is from before them.

**Cause.** A receipt comes once the first node's entry has ended and is committed. With over 16 pairs of ingest node and shard, entries end every 0.4 s, and with over 200 every 0.6 s. A second copy may wait only 0.8 s, since
[a longer wait lost receptions](waiting-copy-lost.md). So many copies, or all, are in an entry before their receipt comes. Backlogs are still dropped.

How often a reception is recorded in the tests' simulation (20 s; seeds 0, 101 and 102):

| entries | no fault, in one data centre or three | one node's connections 8 s late | either, with the old wait |
|-|-|-|-|
| 0.2 s | 1.00 | 1.00 | 1.00 |
| 0.4 s | 1.40 to 1.46 | 1.23 to 1.26 | 1.00 |
| 0.6 s | 2.00 | 1.57 to 1.62 | 1.00 |

[Dropping second copies](../second-copies.md) had saved 43% of the logs' bytes, and 3% of the cores, at a quarter of `world`. The full-size runs of b548d205 still had that saving. [One without it](../world-runs.md#the-third-visit) took a fifth more cores, though more than this had changed.

**Cure.** A copy's wait counts from when it may have arrived, and ends on the disk. No cluster has entries of 0.6 s any more.

**What is left.** With 0.4 s the same simulation records 1.05 copies in one data centre and 1.09 in three, where the test asks for 1.02. A copy that just misses the first node's read is recorded by both, in entries that end together.
Only the earlier is needed, and the first node cannot know that in time. The whole `world` recorded about 1.05. Reading spares' sockets before the others' is untried, and could not help that simulation, whose nodes read at one instant.
There the node with the slower path is first for half of the receivers. A cure must let the faster lead, which needs the two to agree on it, and was not built.

It is far worse on starved hosts. A node that reads over 0.1 s late leaves its partner's copies with the first times, so both are recorded. Two nodes that shared one busy process recorded 1.07 to 1.49.

Tests: tests/live/ingest/test_second_copies.py, and `test_over_like_paths_hardly_any_is_recorded_twice` in test_simulation.py beside it.
