# A spoof that crept before it jumped had its true position outside the radius

Found by an independent test of detection. Claims crept 600 m and then jumped, and 29 of 56 opening alerts were outside their radius. 2335af33 is alike.

**Cause.** A jump's true position is the old track, with a radius of about 500 m. But a track that is a little further out is still believed.

**Fix.** That radius is at least 850 m, which is the cost too. None of the 56 is outside now.

**That assumed clocks.** A test of the fix used skies with no counters, or two, where nothing stops a creep at 850 m. For claims that were 1.5 to 10 km out before they jumped, 48 of 79 alerts were outside a radius of 0.85 km.
Now the radius is at least the old track's resolution, or its own fit of arrival times, and 100 km with neither. In the two of those worlds that we ran again, none of 39 is outside.

Only the stated radius is widened. The place stays, and so does the radius by which the engine chooses between places, learns and clears.

| median radius of a plain jump's alert, which is about 20 m out | km |
| --- | --- |
| ten counters | 0.2, from the tracker |
| three, in two worlds | 0.85 and 4.8 |
| two | 100 |
| none, among 30 receivers | 50 |

We feared for area events, which compare offsets by their radii. Five worlds with no counters grouped all 183 incidents as before, with up to three more alerts each to rename one.
Those all began in a burst, which misled us. Another test had aircraft jump alike 12 s apart, and only 4 of 24 were in an event. Now an offset that the alert's own measure bears out is compared sharply, and all 24 are again.

Tests: the last of tests/core/engine/test_true_position.py, and `test_the_radius_holds_an_aircraft_whose_claim_crept_before_it_jumped` in tests/core/engine/test_jump_and_clock.py.
