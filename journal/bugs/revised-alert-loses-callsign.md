# An alert that followed a revision could have no callsign, though the aircraft had one

Found by the check that [a fleet by prefix gets what one by address gets](../whom-a-row-is-for.md), which failed on seed 1000.

**Cause.** A revision keeps the callsign of its first verdict, which was from before the aircraft was named, and the alert took that.

**Fix.** Where its verdict has none, an alert takes the aircraft's newest.

**Test:** tests/core/engine/test_alert_callsigns.py.
