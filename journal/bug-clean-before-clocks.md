# For 13 s after a start with no model, aircraft 110 km out are `clean`, though every clock is good

Open. Rank 1. Found by an independent test of the engine's fixes. It is far more frequent than at 4e097ac.

- **Promise:** no message 100 km or more out is `clean`.
- **Trigger:** 14 receivers with good clocks stand in a town 30 km wide, and the engine starts with no model. Beside 40 honest aircraft,
  16 are 100 km away and claim to be 110 km from there, just past the town.
- **Expected:** `insufficient_coverage`, and then `suspect`.
- **Got:** up to 8 of the 16 are `clean` to 100 km, from 6 to 19 s. Then arrival times convict them.
- **Cause:** not traced, but it lies in the fingerprint, which says `clean` on its first tally. With the clocks removed, seed 3 has 637 such
  verdicts, up to 66 s, and none at 4e097ac. A suspect is `Company` (55130bb), which keeps early tallies from teaching.
- **Runs:** it showed on 7 of seeds 1 to 8 (22 of 128 aircraft), and at 4e097ac on one (1 aircraft). It did not when the aircraft appear a
  minute later, or are 140 km out. Other scenes showed it at 130 km out, and with receivers spread over 140 km.
- **Script:** `tests/finds/verdicts/clean-before-clocks.py`
