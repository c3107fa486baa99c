# A start with clocks days ahead thins the archive that much early

Found by a review of the limits that the manual admitted, and shown in simulation.

**How it showed.** With a retention of two days, a start with the clocks a year ahead thinned what was minutes old.

**Cause.** Age was by cluster time, which most machines' clocks set at a start. Nothing in the cluster can tell a leap from a long stop.

**Fix.** A running cluster lists a segment every hour, so the catalogue shows every stop. One of over a week now ages nothing. That needs no saved state, and fills no disk, as nothing was recorded meanwhile.
An administrator who sets or shortens the retention vouches for the time before that. At first any change did, so going from 30 days to 60 under fast clocks deleted everything.

**A second fix.** A leap of up to a week was still believed, so data could go that much early. Believing no stop at all would cure it, but a cluster that is off at night would then keep its data several times as long as it was told to, and released programs expect a stop of days to count. We designed it even so: each segment would carry the time that no archiver's uptime had witnessed. But four scripts of earlier bugs stop a cluster for two or three days, and require thinning within two minutes of its start.

Yet keeping data is the safe answer to both, so now no stop of over two hours counts, and data is kept two hours longer for one that the catalogue cannot show. An archiver finds the stops once, by bisection, and remembers them.
Letting all stops together count for one day was the other design, but it would leave every retention a day short.

**A third fix.** A retention of one day went on counting stops of up to a week, for the sake of those scripts alone. That exception is deleted, so every retention has one rule. The tests that let days pass now have an administrator vouch for them.
An administrator who sets the retention while the clocks are ahead vouches for them.

**Cost.** After a true stop, older data stays that much longer, so a cluster that runs eight hours a day keeps it three times as long. An archiver of an earlier release still thins its own copies.

**Test.** `test_clocks_that_are_far_ahead_thin_nothing` in tests/history/archive/test_retention.py. `test_nor_do_they_with_a_retention_of_one_day` and `test_lengthening_a_retention_under_fast_clocks_deletes_nothing` are there too.
