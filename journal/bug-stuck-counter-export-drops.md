# `export` drops repeats from a receiver whose counter is stuck

Open. Rank 2. Found by an independent test of the cluster under load.

- **Promise:** `export receptions` has every recorded reception once, with its first `server_time`.
- **Trigger:** a receiver sends one counter that is not 0 in every frame, and connects while an aircraft is frozen. There is no fault.
- **Got:** 427 of its 564 receptions. Of the frozen aircraft's, only those that a verdict names are left. In a longer run with reconnections,
  some rows also had another reception's `server_time`, up to 100 s earlier.
- **Cause**, from reading: `lag.read` takes a new connection's counter for a running one for 0.3 s, so its first rows can be `CLOCKED`.
  One such row makes `_has_counter` in `history/archive/twins.py` true for all rows of those bytes, even though it has found the counter stuck.
  They are then all merged as one reception.
- **Control:** with a counter of 0, all 564 are exported.
- **Script:** `tests/finds/record/stuck-counter-export-drops.py`
