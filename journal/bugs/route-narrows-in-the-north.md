# Routes and circles are too narrow in the north

**Open.** Found by an independent test of a tower's work. At 69° N a route reaches 3.6 NM to each side, for the 10 that the manual gives. A circle near the pole misses much of its area.

**Cause.** Both are drawn in degrees, as if the map were flat.

**Test,** expected to fail: in tests/live/airspace/test_open_bugs.py.
