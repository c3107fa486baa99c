# Steps shorter than a flush got every verdict dated early

Found by an independent test of the core. Eight feeds flush every 1.5 s, and six counters step back 1 s. About 9,500 of 18,000 messages were dated over 0.3 s early, against 33 to 95 in 2335af33.

**Cause.** A step within the feed's usual lag made no frame stray, so intake took it for lag. The stepped majority then gave the level.

**Fix.** After 64 frames in order, a counter that goes back begins a run, whatever the lag. The calibrator compares a floor with the promptest recent copy, and not with any.
Four of those seeds now have 55 to 74, all but 1 to 3 of them under a second out. One to five messages are still misordered, [as after other steps](starved-feeders-misdate.md).

Test: `test_a_step_back_by_less_than_a_flush_is_no_lag` in tests/core/intake/test_long_queues.py.
