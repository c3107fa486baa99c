# Feeds that were steadily 1.7 s behind the others made 1% of messages late

Found by an independent test of the record of a cluster, with no fault. Five of ten receivers had that delay, and 77 and 69 of 7,188 verdicts were late, where 7 may be.

**Cause.** After a gap, the next message was held for 1 s. The missing one, which only slow feeds had heard, came about 0.2 s after that.

**Fix.** Each aircraft keeps the longest learned delay among its recent hearers, and a gap is held open until such a feed should have filled it. The hold still ends 1.95 s after the sending, and a message that may open an incident is still not held.
Holding every gap for so long would have slowed all thinly heard aircraft, and going by each copy's own wait would have let one stall do so.

**Test.** `test_a_gap_is_held_open_for_feeds_that_are_steadily_slow` in tests/core/engine/test_shown.py.
