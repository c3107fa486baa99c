# A false low altitude put a track on its mirror image

Found by an independent test of the engine. Among four receivers, airliners at 11 km jumped and then claimed 3,000 m. Points were up to 245 km out, with a radius of 160 m.

**Cause.** Places beyond the radio horizon are ruled out, and that was reckoned from the claimed height. The true place fell, and its image stood alone. The track also used the false altitude, since it began after the leap.

**Fix.** For a suspect, the horizon is that of 12,500 m at least. An altitude that leapt with the position, or stepped before it, is not used.
At first anything over 20 m/s was a leap, and a second test showed that steep descents lost half of their points. It now takes 100 m/s.

**Cost.** A suspect that really is low has two places more often, and then no point. In `benchmarks/tracks.py spoofed nudged`, seed 201, the share of windows with a point moved by at most 0.2 points.

Test: `test_a_spoofed_low_altitude_neither_rules_out_the_true_place_nor_shifts_it` in tests/core/engine/test_tracks.py.
