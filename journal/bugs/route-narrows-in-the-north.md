# Routes and circles were too narrow in the north

**Cured.** Found by an independent test of a tower's work. At 69° N a route reached 3.6 NM to each side, for the 10 that the manual gives. A circle near the pole missed much of its area.

**Cause.** Both were drawn in degrees, as if the map were flat. So were a route's legs, though airways are great circles.

**Cure.** All three are measured on the sphere. A route that an earlier release loaded keeps its straight legs until it is added again.

**Test.** tests/live/airspace/test_real_world.py draws random routes and circles, often at the poles and the antimeridian.
