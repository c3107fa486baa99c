# At full size no second look ended, and the learner held 10 GiB

Found in the learners' logs of a whole `world`: three looks began in 23 minutes, and none ended.

**Cause.** Each reception log held an archived segment of its own, decoded whole. One look was also for nine minutes before the load began, as one receiver whose counter steps back was enough to be owed one.

**Fix.** A look reads [a segment at a time](../cheaper-looks.md), and only its receivers' copies. A span is owed only where two receivers were both late.
A look also reads on past a segment that was given up, where it used to fail and begin again until it lapsed.

**Tests.** tests/history/archive/test_by_receiver.py, and `test_one_feed_whose_counter_steps_back_is_owed_none_though_another_stalled_before` in tests/core/engine/test_looks_owed.py.
