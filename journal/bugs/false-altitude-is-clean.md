# A false altitude can be clean

Found by the `altitude` benchmark: on seeds 1000 and 1001, 1.3% of messages 6 km too high or low were `clean` at a finer resolution than that, and 30% of the spoofs had no alert in 30 s.

**Cause.** Height shows only in the ranges of receivers that look steeply up. `resolution_km` is horizontal.

| tried | result |
| --- | --- |
| **Remember the altitude across a gap of 10 to 40 s** | A step in such a gap was clean, and is now alerted. The benchmark's 1.3% did not move. |
| Widen the resolution by any step that was never borne out, and withhold `clean` while a refutation waits | Nor did these move it, and they were taken out. |

We then traced them. In one world, 240 of 251 were of one aircraft that sent GNSS heights, whose steps were not followed at all. The rest came 120 s after the step, when it was forgotten.

**Fix.** A track that gives only GNSS heights has their steps followed. Such a step withholds `clean` for two minutes, also if it was to the truth.

**Undone.** c37d55c7 also let no step lapse until it was undone or borne out. With both changes, such cleans fell from 0.87 to 0.13% on seeds 600 and 601. But an independent test showed that an altitude which steps to the truth was then never clean again, in 20 aircraft of 20, and that its incident never cleared.

**Saying so.** Far from receivers, a false altitude with no recent step cannot be seen. So `clean` now has a `vertical_resolution_km` of its own, which is null where no height is ruled out.
It is the estimated error plus two sigmas, bent for the square of the height, plus 1 km for the weather. It is never under 2 km, since a smaller step shows only as the sums fade.

Tests: `test_an_altitude_that_steps_during_a_gap_is_never_clean` in tests/core/engine/test_witnesses.py. `test_after_an_impossible_step_nothing_is_clean_for_two_minutes` has the fix. test_false_altitudes.py checks the vertical odds against the truth.
