# A second look that waited for a day was dropped in silence

Found by a review of the limits that the manual admitted. After a stall of most of a very large network, one process could not take all the looks in time, and a spoof in that backlog got no alert.

**Tried.** The wait went from ten minutes to thirty with [long outages](long-outage-spoof-unalerted.md), and [looks got three times cheaper](../second-look.md#in-a-large-network).

**Why it had to lapse.** Looks were taken oldest first, so one great stall would have held up every later look. They were also struck off only all together, so a failure began them all again.
And the retention read the alert log afresh for each segment, as far ahead as a finding can come.

**Fix.** Each look is struck off as it ends, and one that fails holds up no other aircraft's. Spans over half an hour old have a lane of their own.
The retention remembers what it has read of the alert log. So a look now waits a day.

**Cost.** Two looks can be in memory at once. `replay` reads up to two days of the alert log, where it read 90 minutes, and so does the retention once after a start.

Since then [a hub's look is eight times cheaper](../second-look.md#at-a-hub).

**Second fix.** Looks are [several times cheaper, and shared](../cheaper-looks.md). One that is 45 s overdue shows in the alert streams and in `status`. It stays owed until its messages are two days old, and is then an alarm for a day.
[That limit](long-outage-spoof-unalerted.md) remains.

**Tests.** In tests/core/engine/test_looks_owed.py, `test_a_slow_look_still_alerts_an_aircraft_that_has_gone`, whose case of 25 hours had been expected to fail, and `test_a_look_that_nobody_takes_is_told_as_overdue_there_and_then_as_missed`.
tests/live/scoring/test_second_looks.py has the lanes, the sharing and the alarm.
