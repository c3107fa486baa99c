# A backlog with no counter judges its last repeats twice, and not those that were missing

Open. Rank 2. Found by an independent test of the engine's fixes.

- **Promise:** each message has one verdict, no reception is named by two, and the export has each reception once.
- **Trigger:** receivers with no counter and two connections hear a frozen aircraft. One connection stalls from 15 to 45 s, and the other
  is down from 25 to 30 s.
- **Expected:** late verdicts for the messages from 25 to 30 s.
- **Got:** the late verdicts name the backlog's last copies, whose messages already have a `seq`. The export then has 29 receptions twice.
- **Cause**, from reading: `assign` in `core/engine/identity/repeats.py` finds an undated copy new only once its source's count passes the
  known sendings, which is at the end of the backlog. `_overlap` in `history/archive/twins.py` will not pair two named rows, so it also fails
  to line up those before them.
- **Runs:** it showed in each run. It did not with counters, nor when the second connection stayed up.
- **Not tried:** the engine would need each sending's level from each receiver to tell which copies are missing. The count of verdicts is right.
- **Script:** `tests/finds/record/backlog-fills-wrong-gap.py`
