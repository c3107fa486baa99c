# Large clusters record both connections' copies

**Cured** where one path is steadily the faster: first by [spares](../spares.md), and then by letting that node lead. It cost bytes and cores, and no answer. The first table is from before both.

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

**What that left.** With 0.4 s the same simulation recorded 1.05 copies in one data centre and 1.09 in three, where the test asks for 1.02. A copy that just misses the first node's read is recorded by both, in entries that end together.
Only the earlier is needed, and the first node cannot know that in time. The whole `world` recorded about 1.05. Reading spares' sockets before the others' is untried, and could not help that simulation, whose nodes read at one instant.
There the node with the slower path is first for half of the receivers.

It was far worse on starved hosts. A node that reads over 0.1 s late leaves its partner's copies with the first times, so both are recorded. Two nodes that shared one busy process recorded 1.07 to 1.49, and the whole at 866435e2 recorded 1.3.

**The faster leads.** I had thought that the two must agree, but a receipt already carries its maker's rank, and a node waits only for a higher one. So a spare counts its reads that had first-read copies, less twice those that had later ones.
At three it claims a higher rank, and stops waiting. The other node then becomes the spare by the old rule, even if it runs 24ade7bd. A new claim outranks an old one, so the lead can pass back. Even jitter counts downwards, and swaps nothing.

Copies recorded from 20 s on, with three nodes in three data centres and entries of 0.4 s. No reception lost its first time.

| the nodes' paths, in ms | before | after |
| --- | --- | --- |
| 0, 0, 0 | 1.000 | 1.000 |
| 0, 10, 20 | 1.036 | 1.000 |
| 0, 20, 60 | 1.105 | 1.000 |
| 0, 50, 100 | 1.167 | 1.000 |
| 0, 300, 100 | 1.358 | 1.000 |

In the whole, with no fault, the nodes recorded 3.18 million a second of 3.0 (57543dea), against 3.22 million on other quiet hosts just before this cure. So the whole has not shown what it gains on starved ones.
The lead was uneven there: one node recorded 325,000 a second, and another 8,000.

A swap records a second or so of that receiver twice. A node with the faster paths, or the more time, may now record all that it hears. Where the lead changes from read to read, the first-read copies are still recorded twice.

Tests: `test_the_node_with_the_faster_path_takes_the_lead_each_time_that_changes` in tests/live/ingest/test_second_copies.py, and `test_over_like_paths_hardly_any_is_recorded_twice` in test_simulation.py beside it.
