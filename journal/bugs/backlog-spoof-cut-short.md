# Where a backlog hides one end of a spoof, its alerts leave that part out

**Open.** Found by an independent check of clients' records: a spoof from 30 to 80 s was told as 70 to 80, or as 30 to 38.

**Cause.** A look hands in no episode that a live verdict convicted in part, and nothing can widen an incident that has closed.

**Next.** A numbered correction after `closed`: see [hidden episodes](../hidden-episodes.md#what-is-left).

**Test,** expected to fail: `test_a_spoof_that_a_backlog_hid_in_part_has_its_whole_times` in tests/core/engine/test_hidden_episodes.py.
