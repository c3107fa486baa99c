# After a restart, fine track points fell just outside their radius

Found by the fault rig, in one of three runs of an upgrade. Of 533 points 34 were outside radii of about 60 m, by up to 1.4 times, all in the 18 s after the restart.

**Cause.** They lay a median of 0.25 s behind on their own track. So the place was right and the `time` late. Only arrivals date a frame, and the radius made no allowance for that.

**Fix.** The radius now takes in 0.3 s of flight. Adding even 50 m in that way covers all 533 of that record.

**Cost.** An airliner's radius is never under about 70 m.

**Test.** `test_the_radius_allows_for_a_delay_that_all_feeds_share` in tests/core/engine/test_tracks.py.
