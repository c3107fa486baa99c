# Without clocks, antennas that are shaded on one side open incidents on honest aircraft

Open. Rank 2. Found by an independent test of detection. It is no regression: dc5d1df gave 7 to 17 incidents in three of these worlds.

- **Promise:** only spoofed aircraft have an incident.
- **Trigger:** 20 receivers with no counters, in a city 120 km wide, all hear their eastern half 12 dB weaker, as under a mountain range. There is no saved model.
- **Got:** one of 80 honest aircraft had an incident on seeds 2 and 3, after 295 and 257 s. Seeds 1 and 4 had none. Only about a fifth of all messages are clean.
- **Cause**, a guess: where cells are still young, the expected fingerprint is the same in every direction. The shade is common to all hearers, so a rival further
  away fits better at each of them, and their errors add up as if they were independent.
- **Control:** with no shade, seeds 1 to 3 have no incident.
- **Script:** `tests/finds/verdicts/shaded-antennas-convict.py`
