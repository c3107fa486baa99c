# A spoof that waited out a long outage was recorded, and never alerted

**Open** for outages of over two days, of which `status` tells. Found by an independent test of losses. The lines of 24 feeders were down for 11 minutes, and none of 8 gross spoofs in their spools was alerted.

**Cause.** A look was owed only for the ten minutes of history that the engine keeps, though it reads the record and needs none of that.
It also lapsed after ten minutes, and its findings were dropped once their aircraft had lost its slot.

**Fix.** A look is owed for the last hour, and for half an hour, during which its aircraft keeps its slot. The same run now alerts all 8.

**Cost.** `score` keeps an hour of input, up to the same 20 million receptions. Retention and `replay` search 90 minutes of alerts for late findings, where they searched 20.

**Second fix.** Each look of 150 s read everything that was recorded since, so the work grew with the square of an outage. Now the first notes when each entry's copies were sent, and the others skip what they do not need.
A look is owed for the last day, and [waits a day](second-looks-lapse.md). No cluster has sat out so long an outage: it is staged.

**Third fix.** The two days are now one limit, counted from the sending, so an outage may use nearly all of it. A span that is older is an alarm for a day, with its times.

**What is left.** With no limit, each `replay` would read the alert log to its end, and the engine would keep every closed incident's times. A copy that nothing dates may belong to any look, so its entry is never skipped. `score` still keeps only 20 million receptions.

Tests: tests/core/engine/test_looks_owed.py. The outage of 50 hours is expected to fail.
