# A jam that is heard only in a backlog leaves no spell and no event

**Open.** An independent test of spells found it, on a cluster and with `score`.

**How it showed.** Feeders' lines stalled from 60 to 110 s, and then delivered everything. Twelve aircraft were jammed from 70 to 100 s. All their frames were recorded, and a spoof in the same stall got its incident and its spell. But `GET /v1/spells` had none of the twelve, so a search gave a false all-clear.

**Cause.** The tracker passes over copies that are over 10 s old, since its listings and counts describe the present. A second look runs the engine over a backlog in order, but is owed only for what may be a spoof, and reports only alerts.

**Not tried.** Let a backlog with frames that have no fix owe a second look too, and let its report carry the listings and counts. The dispatcher would then have to take spells that are over before it hears of them.

**Test.** `test_a_lost_fix_is_listed_even_if_it_comes_in_a_backlog` in tests/core/engine/test_no_fix.py is expected to fail.
