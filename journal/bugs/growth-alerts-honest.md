# A calibrator that was behind had honest aircraft alerted, and said nothing

Found by `bench growth`, which alerted two honest aircraft in one run of three while its calibrator was full. That run's clocks were not kept, so it is not proven that this is what it met.

**Cause.** The calibrator studied a whole backlog before it published, so its clocks were about 20 s old, and restless ones were 800 m out while they stated 130.
It also asked for more samples whenever it had dropped some.

**Fix.** After a round that overran, it studies every third second. Shares go by the time that was sampled. `status` shows its `lag_s`, and an alarm once it has been behind for about 20 s.
[The journal](../honest-doubts.md#a-calibrator-that-is-behind) has the options. At five times its capacity, clocks are still understated now and then.

Tests: `test_one_that_cannot_keep_up_says_so_and_keeps_its_clocks_fresh` in tests/live/scoring/test_calibrator.py, and the last of tests/core/learning/clocks/test_start.py.
