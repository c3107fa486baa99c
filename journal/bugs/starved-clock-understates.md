# Clocks that learn from few aircraft can be further apart than they state

**Open,** and new in 0.7 on this seed. Found by the test suite. With 5,000 receivers that learn from a ninth of the aircraft, one pair of 210,745 was 832 m out and stated 204 m. That is 4.07 sigmas, and the test allows 4. No incident opened.

**Cause.** It came with [the hold for an aircraft's slowest feed](slow-feeds-lose-seq.md): with only that taken out, no pair is understated. We guess that the hold changes which samples reach the calibrator first, and have not traced the pair.
The share of pairs that state under 300 m fell from 49.8% to 48.1% on that seed. On seeds 5 to 10, neither 0.6 nor 0.7 understates a pair, and that share differs by at most one point.

**Why the hold stays.** Without it, messages that only slow feeds hear lose their `seq` with no fault at all.

**Test,** expected to fail on seed 4: `test_clocks_that_learn_from_a_ninth_of_the_aircraft_understate_no_error` in tests/core/learning/clocks/test_ties.py.
