# A spoof that plays one stretch of track again and again loses verdicts

Open. Rank 1, for silence, but it takes the very same bytes. Found by an independent test of detection. It is a regression: dc5d1df judges every message.

- **Promise:** equal bytes are two messages where a counter shows it, and every message gets a verdict.
- **Trigger:** a claim repeats a straight minute of flight, or goes round a circle at 500 m/s. Six receivers have sound counters and prompt feeds.
- **Got:** 20 of 4,806 messages on the line had no verdict, and 53 of 2,411 on the circle. Some had five hearers. It also shows with 4 or 15 receivers,
  and without clocks. With 4 to 6 receivers the losses go on into the lap. With steady feed delays of up to 1.5 s, a lap of 20 s lost up to 6%.
- **Cause**, from reading: `weigh` in `core/engine/identity/returning.py` asks `_is_behind` before it asks any counter. `_was_rivalled` takes a claim
  that is over 300 m/s away, on both sides of `latest`, for a sign of a slow feed. A fast claim has that everywhere. A loop has it at its seam,
  since a register's `LATEST` is rounded up and so the next message can count as before. Each hearer is then marked as behind, and its copies of
  old bytes are `SURPLUS` until some other jump clears the mark.
- **Control:** with each lap 50 m further north, every message has its verdict.
- **Script:** `tests/finds/verdicts/looping-spoof-unjudged.py`. It showed on seeds 1 and 2.
