# Counters that all step back in a queue can get an honest aircraft an incident

Found in worlds of mixed faults: seeds 32365 and 50407, of 1,200 fresh ones, and one of 240 stressed worlds. In all three, every feed was seconds behind, and every counter stepped back alike.
The two that we read were unconfirmed incidents on arrival times, 4 and 9 s after the calibrator had failed over. Only 32365 still shows, and nothing was changed to cure the others.

**Cause.** Clocks that all step alike still agree but for their rates. One claim seemed 109 km out, which is what 100 parts in a million give over a few seconds.
We had guessed that quiet streams hid the step. But in seed 60036 the zeros had seen it. They told the clocks only with a counter's next zero, and a crowd that is all in a queue gets none.

**Cure.** A counter with no zero still has its `zero_since`, so its clock [loses its line](stepped-counters-hide-spoofs.md) at once.

Tests: `test_counters_that_all_step_back_in_a_queue_convict_nobody` in tests/core/engine/test_stepping_clocks.py, and seeds 60036 and 50407 in test_mixed_remains.py.
