# Feeds that flush slowly left repeats with no verdict

Found by an independent test of the core. Four of eight receivers flushed every 1.8 s, and 120 of 14,184 messages had no verdict, where 2335af33 left 30. No single counter showed them.

**Cause.** Such a feed counts as queued, and its times are given a spread of 0.08 s. A copy looks five spreads and its lag for a sending to join, which reached the next one.

**Fix**, in `repeats._nearest`. A copy that its zero dates, and that is no backlog, has no such doubt. Two such times are of one sending only within 0.7 s. That run now leaves 1, and two others 5 and 8, from 105 and 101.

**Wrong guess.** `_may_be_mistimed` takes sendings that arrive together for one. Sparing calibrated clocks there gave 119, 100 and 100.

Test: `test_a_repeat_that_only_a_tied_feed_in_a_short_queue_hears_is_judged` in tests/core/engine/test_repeats.py.
