# If most aircraft have offsets of their own when clocks are learned, none is alerted

Open. Rank 2. Found by an independent test of detection.

- **Promise:** every well-heard gross spoof has an incident, and clocks are learned within 30 s of traffic.
- **Trigger:** 25 receivers have good counters. From the start, 30 of 40 aircraft are 20 km out, each in its own direction. The other 10 are honest.
- **Got:** no incident in 240 s, and 90% of the false messages are `clean`, though not beyond their resolution. The same happens at 4 km and 50 km, and when every
  position is 15 or 60 s old, as behind a repeater. With half of the traffic spoofed, or with honest traffic first, all are alerted.
- **Cause**, from reading and not traced: `_is_sound` in `core/learning/clocks/acquire.py` wants 65% of a clock's marks to agree, and the survey corrects only an offset
  that aircraft share. So no clock is learned, and nothing is convicted that would take the false claims out of the marks. The honest aircraft
  agree with each other, and could be found. [Calibration](../docs/calibration.md#limits) admits this only where all aircraft are sent to one place.
- **Script:** `tests/finds/verdicts/spoofed-start-never-alerted.py`. It showed on seeds 1 and 7, and the control passed.
