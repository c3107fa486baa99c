# A route was `clear` at the place where an aircraft had just been jammed

**Cured.** Found by an independent test of the check of routes, with no fault. One of eight jammed aircraft lost its fix 86.4 km from its event's centre, and the event's radius was 85.0.

**Cause.** That radius holds 95% of the victims, and the check took it for an edge.

**Cure.** A stretch is also affected near any place where one of the operator's aircraft was struck in the last hour. Widening the circle to the farthest victim would let one badly placed aircraft cover a country.

**Test.** `test_a_jam_affects_its_stretch_and_is_named_by_its_airspace` in tests/live/gateway/test_route.py asks at every victim's place.
