# With three hearers, a false altitude got a false track

Open for alerts with four hearers. Found by an independent test of the engine. Aircraft broadcast their true position, and an altitude that sank to 6 km too low.
Of 610 points, 402 were over three radii out. The cure of [level-spoof-blamed-on-altitude](level-spoof-blamed-on-altitude.md) made that 934 of 965.

**Cause.** Three ranges fit another place, or the claimed one at another height. Each version chose one, and the track was solved at the false height.

**Fix.** While the claimed place fits at another height, the track does without the altitude, a true position's radius holds the claim, and three hearers confirm nothing.
That world now has 257 points, and none is far out. A control with true altitudes kept all its 1,454.

**What is left.** With four receivers, 12 of 34 alerts had a true position outside its radius, though no point was far out. We suspect the fixed 680 m that a refuted altitude gives, but have not traced it, and it has no test.

Test: `test_three_hearers_that_a_false_altitude_would_explain_do_not_move_the_aircraft` in tests/core/engine/test_tracks.py.
