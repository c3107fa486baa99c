# After a stall of over a minute, a fleet of callsigns was not sent `lost`

**Cured.** Found by an independent test of the connectors. With every scorer paused for 73 s, a region was sent five `lost`, and the fleet none.

**Cause.** An aircraft's callsign was forgotten 60 s after its last verdict by the clock, which leaps over a stall. But `lost` comes by the watermark.

**Cure.** At first it was forgotten by the watermark of the tick before. Now [a `lost` carries its callsign](../whom-a-row-is-for.md), and nothing is remembered.

**Test.** `test_a_revision_and_a_lost_keep_the_callsign_that_their_verdict_had` in tests/core/engine/test_callsigns.py, and tests/live/delivery/test_fleets.py for its routing.
