# The largest clusters record both connections' copies

Open. It costs bytes and cores, and no answer.

**Cause.** A receipt comes once the first node's entry has ended and is committed. With over 200 pairs of ingest node and shard, entries end every 0.6 s. A second copy may wait only 0.8 s, since
[a longer wait lost receptions](waiting-copy-lost.md). So most copies are in an entry before their receipt comes. Backlogs are still dropped.

In the seeded simulation, with no fault, a reception is recorded 2.0 times with entries of 0.6 s, and under 1.02 times with 0.2 s. Entries of 0.4 s were not measured.
[Dropping them](../second-copies.md) had saved 43% of the logs' bytes, and 3% of the cores, at a quarter of `world`. The full-size runs of b548d205 still had that saving.

**Untried.** Hold waiting copies on the node's disk, and wait as long as before. Or let the second node's entries end half an entry after the first's.

Tests: tests/live/ingest/test_second_copies.py, expected to fail with entries of 0.6 s.
