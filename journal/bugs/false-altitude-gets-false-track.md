# With three hearers, a false altitude got a false track

Found by an independent test of the engine. Aircraft broadcast their true position, and an altitude that sank to 6 km too low.
Of 610 points, 402 were over three radii out. The cure of [level-spoof-blamed-on-altitude](level-spoof-blamed-on-altitude.md) made that 934 of 965.

**Cause.** Three ranges fit another place, or the claimed one at another height. Each version chose one, and the track was solved at the false height.

**Fix.** While the claimed place fits at another height, the track does without the altitude, a true position's radius holds the claim, and three hearers confirm nothing.
That world now has 257 points, and none is far out. A control with true altitudes kept all its 1,454.

**Four receivers.** There 26 of 56 alerts still had a true position outside its radius. We suspected the fixed radius of a refuted altitude, wrongly: with 3 such aircraft for 12, none of 41 was outside.
The aircraft had taught the clocks while their altitudes sank. An altitude that arrival times doubt is now left out of learning. None of 171 alerts was then outside, on five seeds.
We later exempted errors that wrong heights of sites could feign, so that the survey still sees those. tests/core/engine/test_false_altitudes.py has this world.

**Three receivers.** An independent test then had 136 of 617 points outside their radius, and verdicts' true positions were 72 to 91% inside in four worlds of eight.
We blamed the clocks again, but they were right to 30 m, and the altitude was rightly unused. The filter was at fault: three ranges fit a place at every height, and it grew sure of one all the same.

While no altitude is in use and no range is spare, the radius now holds the places that fit at the lowest and highest heights that the aircraft can have reached.
In six such worlds, 12,222 of 12,222 true positions are inside, against 10,733 of 12,158.

**Cost.** The median radius there grew by 15 to 67%. In `benchmarks/tracks.py`, seed 201, windows with three hearers and a point went from 90.8 to 89.9% in `no-altitude`, and from 100 to 98.1% in `false-altitude`. The real recording's are unchanged.

Test: `test_three_hearers_that_a_false_altitude_would_explain_do_not_move_the_aircraft` in tests/core/engine/test_tracks.py, and the first of test_false_altitudes.py.
