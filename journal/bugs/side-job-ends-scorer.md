# An error in a metric, in tracing or in training ended a shard's writer

**Cured.** Found by a review of the design, and shown with planted errors.

**Cause.** Those ran unguarded between two ticks. An error that the input caused would have met every successor too.

**Cure.** Each is counted in `skywatch_scorer_errors_total` and logged once a minute, and the writer goes on. Samples and traces are let go before the step that can fail, so none pile up.

**Test.** `test_an_error_in_a_side_job_costs_no_tick` in tests/live/scoring/test_progress.py.
