# A frozen aircraft's repeats in a backlog get no verdicts, if its hearers hear no other aircraft

Open. Rank 2. Found by an independent test of the engine's fixes.

- **Promise:** every recorded message gets one verdict, and a repeat on one connection shows two messages.
- **Trigger:** three receivers with no counter hear one aircraft, which is frozen. Their connections stall for 20 s, and then deliver all.
- **Expected:** 67 verdicts for the frozen position, as each connection brought 67 messages.
- **Got:** 29. Every reception is recorded, but no message from the stall has a verdict.
- **Cause**, from reading: `count` in `core/intake/repeats.py` takes a repeat in a burst for a decoder's echo if the feed's last position
  had the same address (`next_`), even when that was the other parity. With one aircraft in view it always has.
- **Runs:** it showed in each run. The control, with four other aircraft in view, passed. A like scene lost verdicts at 4e097ac too.
- **Script:** `tests/finds/record/lone-frozen-backlog-unjudged.py`
