# Without clocks, a spoof that plays one stretch of track again and again loses a few verdicts

Open. Found by our own check of [the fix for looping spoofs](bug-looping-spoof-unjudged.md), where 18 of 14,400 messages had no verdict.

- **Promise:** every message gets a verdict.
- **Trigger:** claims repeat the bytes of an earlier lap. Six receivers have no counters, and their feeds are up to 1.5 s behind.
- **Got:** 16 of 7,218 looping messages have no verdict on seed 1, 3 of 7,179 on seed 2, and 1 of 7,192 on seed 3. Honest aircraft lose none.
- **Cause:** not traced. Bytes that return are probably taken for a slow feed's copies of the lap before.
- **Control:** with each lap 50 m further north, every message has its verdict.
- **Script:** `tests/finds/verdicts/clockless-loop-loses-verdicts.py`
