# A spoof that came and went in a storage outage of over a minute was never alerted

Cured. Found by an independent test of the core under faults. Storage had no majority for 70 s, and all that feeders sent was recorded. Spoofs of 30 s that were 5, 10, 30 and 60 km out
were never alerted, though 14 calibrated receivers heard each. With an outage of 45 s they all were.

**Cause.** After a minute, ingest nodes put live traffic first, so nearly all of the outage got late verdicts. Those are tested only for jumps of 80 km, since the clocks have moved on.

**Fix**, in `recorder.py`. Logs go through up to ten minutes in order, and at first took two entries a tick while over a minute behind. All six spoofs of that run are now alerted.
After an outage of 300 s, so were eight of eight from 2 to 30 km, with no late verdict and no false incident.

**Cost.** Live traffic waits behind the outage, under `delayed`. After those 300 s, verdicts resumed 11 s after the repair, and were on time 28 s after it, against a promise of 20 s.
That was with 14 receivers.

**Second fix.** A log now takes entries until a tick has had 30,000 receptions, which is about what scorers can follow. In one run of 300 s with 14 receivers, verdicts resumed 10 s after the repair began,
and were on time at 13 s. Four of four spoofs were alerted, and none of 18,197 verdicts was late. A log with over 15,000 receptions a second is back to one entry a tick.

That made a busy log slower. In the recorder's test it had been on time within 20 s of an outage of 340 s, and now missed that after 200 s.

**Third fix.** A [second look](../second-look.md) now finds spoofs among late verdicts, so order is no longer worth any wait. A log goes in order for 75 ticks, or 15 s, and then puts live
traffic first. We kept those 15 s, since numbered verdicts can be `clean`, late ones cost scorers more, and the oldest part of an outage is what a look may not reach.

**Not measured:** an outage of minutes on a busy cluster. If its rest is not recorded within [an hour](long-outage-spoof-unalerted.md) of being sent, it gets no look.

Tests: `test_an_outage_of_minutes_is_gone_through_in_order_so_many_a_tick` and `test_live_traffic_is_recorded_within_20_s_of_an_outage_s_end` in tests/live/ingest/test_recorder.py,
for outages of up to 590 s.
