# Without clocks, a jump that flickers before it holds is never alerted

Open. Rank 2. Found by an independent test of detection.

- **Promise:** with useless clocks, well-covered jumps of 5 km or more alert within seconds.
- **Trigger:** 25 receivers have no counters. For 10 s a claim is 20 km out for 0.8 s in every 2 s, as when a spoofer fights for lock. After 10 s
  more at the true place, it jumps 20 km and stays.
- **Got:** none of 20 aircraft is alerted in the next 130 s, and 85% of their verdicts are `clean`, though not beyond their resolution. Without the
  flicker all 20 are alerted. At 70 km 19 are, and at 150 km all.
- **Cause**, from reading: `_note_returns` in `core/engine/kinematics.py` takes three returns to a track for two aircraft on one address.
  For the next 600 s `follow` sets every `leap_m` to 0, so no jump is impossible. Here the claims have one height and one transponder's pace, and the
  old track stops when the new one begins, none of which two aircraft would show.
- **Script:** `tests/finds/verdicts/flicker-hides-jump.py`. It showed on seeds 1 and 7, and the control passed.
