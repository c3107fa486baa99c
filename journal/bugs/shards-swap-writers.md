# In a repair, shards swapped their writers again and again, and each swap made them later

**Found** in the whole `world`. One run had 44 takeovers by a standby that seemed quicker. In its late minute after the repair, a shard's longest waits followed such swaps.

**Two causes, which fed each other.**

- A standby took over whenever it was idle for a second while input waited. But it does only half of a writer's work, so any tick of two seconds left it that idle, though it would have been as slow.
- It waited one second for the writer to end its tick, and a slow tick is longer. So the old writer's engine was spoiled. It asked the new one for a checkpoint of 90 MB, which slowed that in turn.

**Fix.** A standby relieves a writer only if its own engine takes under a quarter of the writer's time, which was already the rule on a crowded machine. It also waits for the tick to end, for up to 4 s, while the writer is heard and its machine is not called slow.

**What it costs.** A writer that sends heartbeats but is stuck in one tick keeps its shard 3 s longer. One that is silent is replaced as soon as before.

**What it uncovered.** After a start that moves cluster time, a writer waits for the calibrator's first version, and gave up after 5 s. A needless swap had been starting that wait again, and without it a calibrator that began 5 s late came too late.
The wait is now 10 s. Only such a start with no calibrator pays for that. test_wrong_time.py shows it.

**What is left.** One long tick after light ones still moves the duty, since the standby cannot know what it costs until it is committed. That move now spoils nothing.

**Tests.** `test_ticks_that_are_heavy_for_every_scorer_move_no_duty` and `test_a_writer_with_long_ticks_is_relieved_between_two` in tests/live/scoring/test_progress.py.
