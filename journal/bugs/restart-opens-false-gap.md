# A rolling restart opened a false gap over receivers with an empty sky

Found by an independent test of the operator's tools. Six connected receivers had nothing to hear. When the second calibrator restarted, operators were told of a gap of 307,980 km².

**Cause.** [An earlier fix](coverage-gaps-wrong.md) saved who had been listening, but not why. A new calibrator could not tell that they were idle, so it missed them.

**Fix.** The whole roll is saved: also when each last sent, was connected, and was overflown. That is four numbers a receiver, before compression.

**Test.** `test_a_new_calibrator_knows_who_was_idle_and_who_was_deaf` in tests/core/coverage/test_coverage.py.
