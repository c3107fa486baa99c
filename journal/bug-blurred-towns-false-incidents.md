# Where receivers stand in a few towns, sites listed 200 m out open incidents on honest aircraft

Open. Rank 1, as [rounded sites](bug-rounded-sites.md) were. Found by an independent test of the clocks' fixes.

- **Promise:** wrong sites open no incident, and only spoofed aircraft have one.
- **Trigger:** 15 receivers with good counters stand in three towns, 75 to 200 km apart. Each site is listed with a random error of 200 m each
  way (one sigma), and is not rounded. 40 honest airliners fly for 200 s, and the clocks are learned from nothing.
- **Expected:** no incident.
- **Got:** up to 7 incidents, from 23 s to 200 s in: "The signal's arrival times do not fit the broadcast position", by 700 m to 6 km.
- **Cause**, guessed from reading and not traced: a site that is neither rounded nor fitted is allowed only its district's error, which
  `site_error_m` in `core/learning/clocks/offsets/fit.py` takes from a median, less the usual error of honest aircraft. An error of 200 m may leave
  little, and three towns are in effect three receivers, whose geometry magnifies it. It may be the remainder that
  [shared errors](shared-errors.md) notes for blurred sites.
- **Runs:** it showed on 7 of seeds 1 to 20 (2, 5, 11, 12, 13, 18 and 20), with 19 incidents among 800 flights. The control, with exact sites, passed on all seven.
- **Script:** `tests/finds/verdicts/blurred-towns-false-incidents.py`
