# A false altitude can be clean

Open. Found by the `altitude` benchmark: on seeds 1000 and 1001, 1.3% of messages 6 km too high or low were `clean` at a finer resolution than that, and 30% of the spoofs had no alert in 30 s.

**Cause.** Height shows only in the ranges of receivers that look steeply up. `resolution_km` is horizontal.

| tried | result |
| --- | --- |
| **Remember the altitude across a gap of 10 to 40 s** | A step in such a gap was clean, and is now alerted. The benchmark's 1.3% did not move. |
| Widen the resolution by any step that was never borne out, and withhold `clean` while a refutation waits | Nor did these move it, and they were taken out. |

So the benchmark's cleans follow no step that the engine saw. We did not trace them. A resolution that held every possible height would be kilometres for most honest aircraft, and was not built.

Tests: `test_an_altitude_that_steps_during_a_gap_is_never_clean` in tests/core/engine/test_witnesses.py. The last of test_false_altitudes.py is expected to fail.
