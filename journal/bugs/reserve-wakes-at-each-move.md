# A shard's reserve loaded a checkpoint whenever the duty moved between the other two

**Found** in the logs of the whole `world`: 107 takeovers came with 141 loads of a checkpoint, each of about 90 MB, and most were by reserves that then went back to sleep. Scorers grew from 14 to 28 GiB, on the machines that were already short of time.

**Cause.** A reserve wakes when no standby is ahead of it. When the standby relieved a living writer, there was a moment in which that writer had not yet called as a standby.

**Fix.** A writer's heartbeat now keeps its place in line. One that has died loses it after the same 1.4 s as any standby, so a double failure costs no more than before. A takeover also logs its cause.

The takeovers themselves were [another bug](shards-swap-writers.md). My first test of that passed without a fix, since its ticks were too short.

**Test.** `test_a_duty_that_moves_between_the_first_two_wakes_no_reserve` in tests/live/scoring/test_reserve.py.
