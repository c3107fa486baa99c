# A spoof that waited out a long outage was recorded, and never alerted

Open for outages of over an hour. Found by an independent test of losses. The lines of 24 feeders were down for 11 minutes, and none of 8 gross spoofs in their spools was alerted.

**Cause.** A look was owed only for the ten minutes of history that the engine keeps, though it reads the record and needs none of that.
It also lapsed after ten minutes, and its findings were dropped once their aircraft had lost its slot.

**Fix.** A look is owed for the last hour, and for half an hour, during which its aircraft keeps its slot. The same run now alerts all 8.

**Cost.** `score` keeps an hour of input, up to the same 20 million receptions. Retention and `replay` search 90 minutes of alerts for late findings, where they searched 20.

**What is left.** Each look of 150 s reads everything that was recorded since, so the work grows with the square of an outage. To go further, a look must know which entries hold its span's late copies.
Nothing tells operators of a span that got no look.

Tests: the last two in tests/core/engine/test_looks_owed.py. The outage of 4,000 s is expected to fail.
