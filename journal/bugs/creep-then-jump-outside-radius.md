# A spoof that crept before it jumped had its true position outside the radius

Found by an independent test of detection. Claims crept 600 m and then jumped, and 29 of 56 opening alerts were outside their radius. 2335af33 is alike.

**Cause.** A jump's true position is the old track, with a radius of about 500 m. But a track that is a little further out is still believed.

**Fix.** That radius is at least 850 m, which is the cost too. None of the 56 is outside now.

Test: `test_the_radius_holds_an_aircraft_whose_claim_crept_before_it_jumped` in tests/core/engine/test_jump_and_clock.py.
