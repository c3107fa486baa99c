# After a restart of everything, old zeros made every feed seem hours behind

Found by `tests/cluster/test_survey.py`, which alerted 0 to 36 of 126 spoofs in nine runs. It came with [one owner of dates](../one-owner-of-dates.md), and was never released.

**Cause.** A new calibrator takes the model's zeros for bounds. It has no last reading and no ties, so nothing showed it that a counter had restarted meanwhile. The feeds then seemed queued, and timed nothing.
`score` on the same receptions was right, since its calibrator never stops.

**Cure.** A counter's first copy voids an inherited zero that would put it in the future, or over ten minutes behind. A smaller step of most counters is [still open](stepped-counters-misdate-everyone.md).

**Test.** `test_counters_that_restarted_while_no_calibrator_ran_get_new_zeros`.
