# While a scorer caught up, one counter's leap was taken for a stale node

**Cured** before any release. Found by an independent test of [the mending of stamps](../stamps-that-are-behind.md). Scorers were paused for 8 s while a counter, alone on its node, leapt by 6 s. Twelve verdicts were `sent` and 6 s late, and ten messages had a second one.

**Cause.** One counter was believed if it brought its sweep to now. A backlog has sweeps of every age, so any leap brings some there.

**Cure.** It is not believed if its node gave stamps in the time that it is said to have skipped, nor while the shard is behind. The first alone passed our test and not the real case, since a scorer catches up a second at a time. Never believing one counter was simpler, but on seeds 1001 to 1030 of `benchmarks.wrong_stamps` it gave 12 spare and 35 early verdicts, for 0 and 1. The cure leaves those as they were. Several counters that leap together in a backlog were seen once to do the same, and still can.

**Test.** `test_one_counter_that_leaps_in_a_backlog_moves_nothing` in tests/core/engine/test_wrong_stamps.py.
