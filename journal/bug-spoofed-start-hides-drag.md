# Spoofed aircraft at a start leave good clocks ten times coarser for minutes, and drag-offs are missed

Open. Rank 2. Found by an independent test of the engine's fixes. It is new since 4e097ac.

- **Promise:** a well-covered drag-off is alerted within seconds.
- **Trigger:** 16 good clocks, rightly listed, stand in a square of 140 km. When the engine starts with no model, 16 of 68 aircraft are
  spoofed, each by its own offset of up to 210 km. After 100 s, twelve others are dragged away at 100 m/s.
- **Expected:** all twelve are alerted about 10 s later, as at 4e097ac, and honest traffic is clean to about 1 km.
- **Got:** two or three are not alerted by 15 km out, and the rest take 50 to 85 s. Honest traffic is clean only to 6 to 15 km, and a
  third of it is `insufficient_coverage`. In the town of `clean-before-clocks.py`, 5% of honest verdicts are clean, against 70%.
- **Cause:** not traced. It came with 1a045d7, b0aabef or 3db8c84, which changed how far sites are doubted. The spoofed claims probably
  count against the sites, and that doubt outlasts their conviction.
- **Runs:** it showed on seeds 1 to 3, and also with 30 spoofed. It did not at 4e097ac, nor when those spoofs begin at 90 s.
- **Script:** `tests/finds/verdicts/spoofed-start-hides-drag.py`
