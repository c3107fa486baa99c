# In a high city, receivers listed at the wrong height open incidents on honest aircraft

Open. Rank 2. Found by an independent test of detection.

- **Promise:** wrong sites open no incident. [Files](../docs/files.md) says that a wrong `alt_m` is accepted and found from the traffic.
- **Trigger:** 25 receivers with good clocks stand 1,650 m up, 15 of them in one city. 60% of the volunteers typed their height in feet. Or all
  typed the height of their mast above the ground (`--above-ground 1 --share 1`), which is only 1.7 km out.
- **Got:** 14 incidents among 360 honest flights, in 6 of 8 worlds: a position out by 700 m to 1 km, or an altitude out by 4 to 6 km. With masts,
  7 in 3 of 4 worlds. With 20% in feet, none in 4 worlds.
- **Cause**, from reading and not traced: `fit_site` in `core/learning/clocks/line.py` keeps the listed height, and `core/engine/timing/doubts.py`
  allows for no error in it. Distant traffic, which teaches the clocks, hardly shows it. An aircraft that passes close overhead shows all of it.
- **Script:** `tests/finds/verdicts/wrong-heights-convict.py`. The control passed.
