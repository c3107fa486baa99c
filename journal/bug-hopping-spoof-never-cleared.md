# The incident of a hopping or racing spoof stays open after the spoof has ended

Open. Rank 2. Found by an independent test of the engine's fixes. It is new since 4e097ac.

- **Promise:** an incident closes after 30 s of clean verdicts that are fine enough to have seen its offset.
- **Trigger:** for 30 s a claim hops each second to a new place 100 to 200 km out. Then it is honest. Sixteen good clocks time it,
  to about 1 km.
- **Expected:** `clean` verdicts, and `closed` about 40 s after the spoof.
- **Got:** 130 s later, 4 to 6 of 8 incidents are open, and their aircraft are mostly `insufficient_coverage`. Without clocks none closed.
  A claim that races at 1.5 km/s does the same, and its honest messages are `suspect` for up to 4 s after it ends.
- **Cause:** `_is_wild` in `core/engine/strays.py` stays true until the honest track has eight messages, so the first honest ones are
  `suspect`. Their offset is about 0, as is that of any `WILD` finding with no fix. `incidents._suspect` keeps only the latest offset, so
  `clearing.needed_km` asks for 0.68 km of an incident that was told as 195 km out.
- **Runs:** it showed on seeds 1, 2 and 3, and on none of them at 4e097ac. With one steady offset all eight closed, on two seeds.
- **Script:** `tests/finds/verdicts/hopping-spoof-never-cleared.py`
