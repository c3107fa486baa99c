# A spoof with a false altitude too had its true position outside the radius

Fixed. Found by an independent test of detection. Twenty airliners entered 6 to 150 km out, and claimed to be 3 or 7 km too low, among five or eight sound receivers.

**Cause.** An altitude was believed until arrival times refuted it. Outside the hearers' hull a wrong height passes for another place, so they never did.

**Fix.** Each frame with a range to spare was already fitted with and without the altitude. A suspect's radius now holds the difference.

| in six worlds | points outside, of about 13,000 | over three radii | alerts outside, of about 435 |
| --- | --- | --- | --- |
| before | 2,887 | 728 | 117 |
| twice the mean shift between the two fits | 1,553 | 24 | 99 |
| **and the sigma that the altitude takes off; and the convicting fix no longer wins by being sharper** | 462 | 10 | 28 |

**Cost.** In `benchmarks/tracks.py spoofed`, seed 201, the median radius with five hearers or more grew from 117 to 158 m. Windows with four hearers and a point fell from 100 to 98.5%.

**Three hearers** cannot check an altitude at all, so a suspect's radius then holds [every height](false-altitude-gets-false-track.md). In two worlds of three receivers, 1,273 of 2,843 points were outside, and now none of 1,662.
With true altitudes those worlds have 26% fewer points. In `spoofed`, windows with three hearers and a point fell from 98.5 to 96.5%, and the median radius above is 165 m.

## The fix that convicts

That left 11% of alerts outside in the worst world. The fix that convicts still believed the altitude, and stood until the track had a place.
Its radius now holds the place at each of seven heights that the ranges allow. Learning still takes the narrower radius.

We flew 80 spoofs a row, 6 to 150 km out and claiming to be 7 km too low, past random sites. Each pair is the alerts outside, of about 100 (32 with three hearers); and the verdicts, of about 4,500 (1,509).

| hearers | before | by a straight line | **and a search at each height that moves it over 1 km; a track's slide allows for curvature too** |
| --- | --- | --- | --- |
| 3 | 0; 92 | 0; 92 | 0; 3 |
| 4 | 4; 117 | 2; 83 | 2; 83 |
| 5 | 6; 347 | 5; 275 | 0; 11 |
| 8 | 7; 30 | 0; 8 | 0; 7 |

The straight line was our wrong guess: outside a close group, the place at the true height is 20 or 30 km from the one that was found.
With four hearers and a true altitude, 3 of 95 alerts are outside, before and now.
On fresh seeds, in 32 mixes of hearers, offset and altitude, alerts outside fell from 28 of 2,127 to 7 of 2,068. The worst mix fell from 11 to 4%, within the 95% that is promised.

**Cost.** With true altitudes and five hearers, the median alert's radius grew from 2.4 to 2.7 km there. Three hearers give 3% fewer verdicts a true position. A suspect's message takes eight or more extra fits.

Tests: `test_the_radius_holds_a_suspect_whose_altitude_is_false_too` in tests/core/engine/test_tracks.py, and the next.
