# A spoof of under 80 km that only backlogs show is seldom alerted

Open in part. Seen once by an independent test of the core under faults. A machine was paused for 40 s, with all the plain feeders on its node, and spoofs of 7 and 42 km had no incident.

- **Promise:** every well-heard gross spoof has an incident.
- **Trigger:** the spoof begins and ends while its hearers' one connection is stalled, and other feeders then number the aircraft's later messages first.
- **Cause:** the clocks have moved on by then, so a late message is tested only by who heard it, which takes a jump of 80 km. [An outage of all nodes](bug-outage-hides-spoof.md) no longer leads here.
- **Fix, in part:** a short jump counts too, if it is further to one side than three times what a turn of half a g explains, and two counters date its messages. Scripted spoofs 5 and 20 km aside are now alerted.
- **It gains little:** in 16 simulated runs with five receivers in six stalled for a minute, 584 of 686 spoofed aircraft were alerted, against 582. Neither had a false incident.
- **Untried:** testing the seam between two late messages as a live jump is tested, or judging a backlog by the clocks of its own time.
- **Test:** `test_a_short_spoof_that_only_a_backlog_shows_opens_an_incident` in tests/core/engine/test_late.py, where a spoof along the path is expected to fail.
