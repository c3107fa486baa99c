# A second connection's copy of a closed message took a second verdict

Found in worlds of mixed faults: one message each in seeds 317 and 343.

**Cause.** `matching._counter_before` takes bytes for a repeat if their receiver heard them just after the last numbered message. But a `seq` may follow arrival, so that message can be the earlier one.

**Fix.** A copy whose zero gives the closed message's own time is of that message. A message that takes its `seq` against its time also voids `after_seq` up to there, which was wrong in seed 431.

Tests: seeds 317 and 431 in tests/core/engine/test_mixed_faults.py.
