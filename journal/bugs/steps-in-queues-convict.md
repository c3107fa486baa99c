# Counters that all step back in a queue can get an honest aircraft an incident

**Open.** Found in worlds of mixed faults: seeds 32365 and 50407, of 1,200 fresh ones, and one of 240 stressed worlds. In all three, every feed was seconds behind, and every counter stepped back alike.
The two that we read were unconfirmed incidents on arrival times, 4 and 9 s after the calibrator had failed over. Only 32365 still shows, and nothing was changed to cure the others.

**Likely cause,** which is not traced. Clocks that all step alike still agree but for their rates. One claim seemed 109 km out, which is what 100 parts in a million give over a few seconds.
[A step that the zeros see](stepped-counters-hide-spoofs.md) costs a clock its line. In a queue, a quiet stream can hide it.

**Untried.** Taking no timing evidence from a copy that ingest has marked as [able to hide a step](../two-signs.md).

Test: `test_counters_that_all_step_back_in_a_queue_convict_nobody` in tests/core/engine/test_stepping_clocks.py is expected to fail.
