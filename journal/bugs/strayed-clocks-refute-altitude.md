# With no calibrator, strayed clocks convicted an honest altitude

Found by `benchmarks/detection.py dead-calibrators`, seed 91000: the one false incident in 7,015 flight-hours.

**Cause.** Clocks that nobody has vouched for in 40 s are untied, and count as kilometres unsure. But that was allowed for only after the test of height, which took them at their word 100 s after the last model.

**Fix.** Height is tested only on clocks that are tied to most of the message's others. The seed no longer has that incident.

**Cost.** A false altitude is not alerted on untied clocks.

Test: `test_only_clocks_that_are_tied_to_each_other_refute_an_altitude` in tests/core/engine/test_false_altitudes.py.
