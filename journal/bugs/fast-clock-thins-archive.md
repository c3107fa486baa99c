# A start with clocks days ahead thins the archive that much early

**Open** for leaps of up to a week. Found by a review of the limits that the manual admitted, and shown in simulation.

**How it showed.** With a retention of two days, a start with the clocks a year ahead thinned what was minutes old.

**Cause.** Age was by cluster time, which most machines' clocks set at a start. Nothing in the cluster can tell a leap from a long stop.

**Fix.** A running cluster lists a segment every hour, so the catalogue shows every stop. One of over a week now ages nothing. That needs no saved state, and fills no disk, as nothing was recorded meanwhile.
An administrator who changes the retention vouches for the time before that.

**What is left.** A leap of up to a week is believed, so data can go that much early. Believing no stop at all would cure it, but a cluster that is off at night would then keep its data several times as long as it was told to, and the retention's own tests expect a stop of days to count.

**Cost.** After a true stop of over a week, older data stays that much longer. An archiver of an earlier release still thins its own copies.

**Test.** `test_clocks_that_are_far_ahead_thin_nothing` in tests/history/archive/test_retention.py. Its case of three days is expected to fail.
