# A faint aircraft's next position dated the end of a jam

Found by tests/cluster/test_story.py, in five runs of nine. The event or one row of its report ended 18 to 28 s after the jammer had stopped.

**Cause.** An aircraft at the edge of coverage was next heard that much later, with a fix. That was taken for the time at which it recovered.

**Fix.** It counts as affected only until 2 s after its last listing.

**Tests.** `test_an_aircraft_that_is_next_heard_long_after_does_not_date_the_end` in tests/live/delivery/test_jamming.py, and `test_a_spell_does_not_last_through_the_silence_before_its_next_position` in test_spells.py.

**A fault of the test itself.** Six of those runs also had 10 to 17% of track points outside their radius. It had drawn a straight line between each jammed aircraft's last and next positions. Against the true paths, none of 2,094 points was outside.
