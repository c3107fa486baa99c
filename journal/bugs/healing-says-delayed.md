# A healing made every operator `delayed` for 9 s

**Cured.** Found by an independent test of healing. One machine of six had lost its power, one receiver was switched off, and every verdict was on time.

**Cause.** A healing opens new ingest nodes, whose logs lag until they have started. [A lagging log with no roster](../status-by-place.md) may be fed by any receiver, so the one that was off seemed to be owed by two data centres.

**Cure.** A log that has never moved has no feeders. So that this is true, a node that starts on an empty disk, and reaches a majority, waits for its log before it takes any.

I first made every such node wait. A test objected: with no majority, feeders must still have a node to go to.

**Left.** If two data centres' nodes take feeders before their logs have ever moved, what only they heard is late under `partial`. That needs their very first start to fall in an outage, or a cut within a tick of it.

**Test.** `test_silent_logs_may_hold_a_switched_off_receivers_frames_unless_they_are_new` in tests/live/scoring/test_lacks.py.
