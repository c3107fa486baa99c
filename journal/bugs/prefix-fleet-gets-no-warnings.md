# A fleet of callsigns got no warnings

**Cured.** Found by independent tests of the connectors and of a tower's work. The same aircraft, listed by address, had 16.

**Cause.** The census of aircraft had no callsigns, so a warning was routed with none.

**Cure.** The census and the warning [carry the callsign](../whom-a-row-is-for.md), as every routed row now does.

**Test.** tests/live/delivery/test_fleets_alike.py.
