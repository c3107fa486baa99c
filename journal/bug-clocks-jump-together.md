# When most of an area's clocks jump at once, every honest aircraft there gets an incident

Open. Rank 2. Found by an independent test of detection.

- **Promise:** a receiver that jumps its clock is quarantined quickly and causes no false alarms. A bad clock removes evidence and never adds any.
- **Trigger:** 20 receivers time 40 honest airliners. At 100 s each clock steps by its own random amount, 20 µs at one sigma.
- **Got:** 40 incidents, from 6 to 10 s later: "The signal's arrival times do not fit the broadcast position", by up to 7 km in those that we read.
- **Also:** steps of 100 µs on one seed of three; 15 of the 20 clocks on three seeds of four; all of 6; a change of rate of 3 ppm; and timestamps
  that turn noisy by 3 to 100 µs (`--rough 1`), even for only 10 s. It held with 12 of 20, with steps of 1 ms, and with clocks that jump at separate times.
- **Cause**, from reading and not traced: with no consensus, `_accuse_all` in `core/learning/clocks/watch.py` blames clocks only if no place at all
  could explain them, which takes a step longer than their baseline. Two or three clocks that agree by chance still vouch for each other. So
  the clocks stay usable, and the engine convicts on "vouched since the misfit began" though the clocks agree on no other place.
  [Calibration](../docs/calibration.md#limits) says that such groups can share an island, and not that they convict.
- **Script:** `tests/finds/verdicts/clocks-jump-together.py`. It showed on seeds 1 and 7, and the control passed.
