# On a straight coast, an alert can put the aircraft at its mirror image, with a radius of 2 km

Open. Rank 3. Found by an independent test of detection.

- **Promise:** `true_lat` and `true_lon` are where the crowd puts the aircraft, with a 95% radius.
- **Trigger:** seven receivers stand within about 2 km of a line, with 400 ns of timestamp noise. Aircraft claim their mirror image across it.
- **Got:** 43 of 434 alerts are outside their radius, and 36 of them by over ten radii: up to 253 km, with a radius of 2 km. With 50 ns it is 1 of 232,
  and with scattered receivers 1 of 261. Claims at random places on such a coast gave 1 in 373.
- **Cause**, from reading: `locate` in `core/engine/timing/fix.py` starts at the claim, takes the first place that fits, and gives the radius of that
  one alone. It never tries the other side. `mirror.image_m` widens only the resolution, and only within 1.2 km of a line.
- **Script:** `tests/finds/verdicts/true-position-is-mirror.py`. It showed on seeds 1 and 11, and the control passed.
