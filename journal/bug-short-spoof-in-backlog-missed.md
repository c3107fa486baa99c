# A spoof of under 80 km that only backlogs show is not alerted

Open. Seen once by an independent test of the core under faults. A machine was paused for 40 s, with all the plain feeders on its node, and spoofs of 7 and 42 km had no incident.

- **Promise:** every well-heard gross spoof has an incident.
- **Trigger:** the spoof begins and ends while its hearers' one connection is stalled, and other feeders then number the aircraft's later messages first.
- **Cause:** the clocks have moved on by then, so a late message is tested only by who heard it, which takes a jump of 80 km. [An outage of all nodes](bug-outage-hides-spoof.md) no longer leads here.
- **Untried:** testing the seam between two late messages as a live jump is tested, or judging a backlog by the clocks of its own time.
- **Test:** `test_a_spoof_of_20_km_that_only_a_backlog_shows_opens_an_incident` in tests/core/engine/test_late.py, expected to fail.
