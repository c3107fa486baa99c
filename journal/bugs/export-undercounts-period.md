# After idle months, an export could take far more memory than stated

Found by an independent reading of the exports, and shown in simulation.

**Cause.** `export receptions` merges a million rows at a time, and took a period's number of rows from its share of the segments. An idle hour also has a segment, so a busy period was given too few pieces, each too large.

**Fix.** The count comes from the reception ids in the catalogue. Where an early release listed none, it errs high.

**Test.** `test_a_busy_period_after_idle_hours_is_given_enough_pieces` in tests/history/archive/test_selecting.py.
