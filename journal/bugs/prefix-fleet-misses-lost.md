# After a stall of over a minute, a fleet of callsigns was not sent `lost`

**Cured.** Found by an independent test of the connectors. With every scorer paused for 73 s, a region was sent five `lost`, and the fleet none.

**Cause.** An aircraft's callsign was forgotten 60 s after its last verdict by the clock, which leaps over a stall. But `lost` comes by the watermark.

**Cure.** It is forgotten by the watermark of the tick before, since one tick may leap over an outage and bring the `lost`.

**Test.** `test_a_fleet_of_callsigns_is_sent_lost_however_late` in tests/live/delivery/test_routing_edges.py.
