# When a spoof moves to a new false place, the alert gives the last false place as the true one

Open. Rank 2. Found by an independent test of detection.

- **Promise:** `true_lat` and `true_lon` are where the crowd puts the aircraft, with a 95% radius.
- **Trigger:** seven receivers hear 30 claims that each hop to a new false place, up to 150 km off each way, every 5, 30 or 60 s.
- **Got:** without clocks, 49%, 32% and 22% of the alerts are outside their radius. The worst are 140 to 196 km from the aircraft with a radius of 0.5 km.
  With clocks (`--clocks 1`) it is 8% at 5 s, as far out. With one false place, none of 87.
- **Cause**, from reading: `_convict_jump` in `core/engine/judging.py` offers the old track's prediction as the truth, with that track's reach as
  its radius, even when the old track was itself convicted. `compare` only says that the hearers favour the old place over the new one.
- **Script:** `tests/finds/verdicts/true-position-is-last-hop.py`. It showed on seeds 1 and 7, and the control passed.
