# A fleet of callsigns gets no warnings

**Open.** Found by independent tests of the connectors and of a tower's work. The same aircraft, listed by address, had 16.

**Cause.** The census of aircraft has no callsigns, so a warning is routed with none.

It has no test yet.
