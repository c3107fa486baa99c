# A low aircraft with three hearers was tracked 30 km out, with a radius of 2 km

Found by `benchmarks/tracks.py no-fix --seeds 102`, where it was one of 1,800 jammed aircraft. It flew at 630 m, 37 km beyond two receivers that
are 10 km apart, and a third heard it from 100 km. Every point was near the pair, at the other place that fits the same arrival times.

A second place stops a start, however vague it is. But the true one lay on the ray behind the pair, along which everything fits almost alike. In one frame in
twelve, noise put the best place on that ray beyond the horizon, and the search ran off past all those that fit. The [tracker](../tracks-filter.md) tries every second, so it soon met such a frame.
That is why more starting places had not helped.

We drew single frames with 40 m of noise: 1,000 in that scene, and 30,000 with three hearers at random, half of them with a close pair.

| search | that scene: started at the wrong place only | at random: the same; at the right one |
| --- | --- | --- |
| as it was | 79 | 962; 23,263 |
| where a search runs off, creep from its start instead | 614 | 1,006; 23,716 |
| **also try eleven distances from the first hearer** | 0 | 10; 22,702 |

Creeping failed since the starts are far from the ray, and nothing there pulls towards it. Given the distance to one hearer, the equations are linear, and give the bearing at once.

**Along coasts.** Two of [13 coast worlds](../detection-against-its-aims.md#tracks) each had an aircraft with three hearers tracked about 20 km out. On seed 73009 its first point was 9 km out, and the two then parted to 32 km in 150 s,
as the radius shrank from 2.7 to 0.4 km. We infer that the track took the wrong one of two places while they were close. Another aircraft there began 10 km out, and was right 17 s later.

An independent test of detection then found tracks up to 95 km out for minutes, with a radius under 1 km. Each was further from all three hearers by one length.
The two places meet where an aircraft crosses the line through two hearers. The filter dropped its rival there, and never looked for it again.

**Fix.** Each frame now gives the second place in closed form (`second_place.py`). Once that has come within reach, the radius holds both until a frame or the horizon rules one out.
A claim that leapt far no longer picks between them either. Over twelve coasts of three receivers, points over three radii out fell from 6,312 to 0.
It costs points there: 63,682 are left, where 81,114 of 87,980 had been inside their radius. A staged aircraft that turns back at the line did not show the fault, so tests/core/engine/test_coast_tracks.py uses seed 73009.

A fresh world with four receivers nearly in line still had a track 49 km out. Its rival had been started where the fit is vague, strayed, and lost to one frame.
So a frame of four or more now rules the second place out only if it fits nowhere near it. That world's 140 far points went, with 35 sound ones.
No staged flight showed it, so `test_a_second_place_that_fits_is_not_ruled_out_because_its_filter_strayed` moves the rival itself.

Test: `test_a_low_aircraft_beyond_a_close_pair_of_its_three_hearers_is_not_put_beside_them` in tests/core/engine/test_tracks.py.
