# Area events leave out part of a small attack

Found by the project's own benchmark.

**How it showed.** With about 15 aircraft dragged or frozen, a third were left out, and 11 at worst. Up to 12
of 168 unrelated spoofs were in some event.

**Cause.** Each dragged or frozen aircraft is noticed at its own time and offset, so a few of them show no
shared sign.

**Open.** Unrelated spoofs now [rarely join](bug-event-swallows-spoof.md). Nine settings for the small attacks
[traded one error for the other](area-events.md). A shared bearing for drags is untried.

**Test.** `test_a_few_aircraft_that_are_dragged_one_way_are_one_event` in
tests/live/delivery/test_area_events.py. It is expected to fail.
