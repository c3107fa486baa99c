# With three hearers, a false altitude got a false track

Found by an independent test of the engine. Aircraft broadcast their true position, and an altitude that sank to 6 km too low.
Of 610 points, 402 were over three radii out. The cure of [level-spoof-blamed-on-altitude](level-spoof-blamed-on-altitude.md) made that 934 of 965.

**Cause.** Three ranges fit another place, or the claimed one at another height. Each version chose one, and the track was solved at the false height.

**Fix.** While the claimed place fits at another height, the track does without the altitude, a true position's radius holds the claim, and three hearers confirm nothing.
That world now has 257 points, and none is far out. A control with true altitudes kept all its 1,454.

**Four receivers.** There 26 of 56 alerts still had a true position outside its radius. We suspected the fixed radius of a refuted altitude, wrongly: with 3 such aircraft for 12, none of 41 was outside.
The aircraft had taught the clocks while their altitudes sank. An altitude that arrival times doubt is now left out of learning. None of 171 alerts was then outside, on five seeds.
We later exempted errors that wrong heights of sites could feign, so that the survey still sees those. tests/core/engine/test_false_altitudes.py has this world.

**What is left.** With three hearers whose clocks are learned from twelve such aircraft among 32, an independent test had 136 of 617, 26 of 333 and none of 580 points outside their radius, none by three radii. With known clocks 95% are inside.
Verdicts' true positions were 72 to 91% inside in four such worlds of eight. The worst is an expected failure in test_false_altitudes.py.

Test: `test_three_hearers_that_a_false_altitude_would_explain_do_not_move_the_aircraft` in tests/core/engine/test_tracks.py.
