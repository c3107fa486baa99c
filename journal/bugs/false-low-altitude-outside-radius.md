# A spoof with a false altitude too had its true position outside the radius

Open for alerts. Found by an independent test of detection. Twenty airliners entered 6 to 150 km out, and claimed to be 3 or 7 km too low, among five or eight sound receivers.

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

**What is left.** In the worst world 11% of alerts are outside. The fix that convicts still believes the altitude, and stands until the track has a place.

Tests: `test_the_radius_holds_a_suspect_whose_altitude_is_false_too` in tests/core/engine/test_tracks.py. The next is expected to fail.
