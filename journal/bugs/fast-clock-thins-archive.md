# A start with clocks days ahead thins the archive that much early

**Open** for leaps of up to a week. Found by a review of the limits that the manual admitted, and shown in simulation.

**How it showed.** With a retention of two days, a start with the clocks a year ahead thinned what was minutes old.

**Cause.** Age was by cluster time, which most machines' clocks set at a start. Nothing in the cluster can tell a leap from a long stop.

**Fix.** A running cluster lists a segment every hour, so the catalogue shows every stop. One of over a week now ages nothing. That needs no saved state, and fills no disk, as nothing was recorded meanwhile.
An administrator who sets or shortens the retention vouches for the time before that. At first any change did, so going from 30 days to 60 under fast clocks deleted everything.

**What is left.** A leap of up to a week is believed, so data can go that much early. Believing no stop at all would cure it, but a cluster that is off at night would then keep its data several times as long as it was told to, and released programs expect a stop of days to count. We designed it even so: each segment would carry the time that no archiver's uptime had witnessed. But four scripts of earlier bugs stop a cluster for two or three days, and require thinning within two minutes of its start.

**Cost.** After a true stop of over a week, older data stays that much longer. An archiver of an earlier release still thins its own copies.

**Test.** `test_clocks_that_are_far_ahead_thin_nothing` in tests/history/archive/test_retention.py. Its case of three days is expected to fail. `test_lengthening_a_retention_under_fast_clocks_deletes_nothing` is there too.
