# Parked aircraft were tracked, and opened a jamming event

Found by an independent test from other projects' bug reports. Twelve parked aircraft sent blank airborne positions with the capability "on the ground". They got 979 points, and an event.

**Cause.** Blank positions travel as receptions, so they missed intake's test of whether an aircraft flies.

**Fix.** Intake and the tracker share `says_ground`, for every kind of frame. The scene now has no point and no event.

Test: `test_blank_positions_that_say_on_the_ground_are_not_listed` in tests/core/engine/test_no_fix.py.
