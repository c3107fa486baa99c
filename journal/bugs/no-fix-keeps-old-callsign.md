# An aircraft with no fix kept its old callsign

Found by an independent test from other projects' bug reports. All 90 points from 60 s after a change had the old one, and so had the event's report.

**Cause.** The tracker and the dispatcher each read a callsign only if they had none.

**Fix.** The tracker holds the same vote that names verdicts, so one or two feeders cannot rename what a crowd hears. The dispatcher takes each listing's. All 90 now have the new one.

Test: `test_a_crowd_renames_an_aircraft_that_has_no_fix` in tests/core/engine/test_no_fix.py.
