# One drifting clock convicted an aircraft that a whole hub confirmed

Found by a rolling upgrade of nine machines at peak, on seed 5202.

**How it showed.** An honest aircraft got an unconfirmed incident for drifting 700 m away. The alert's own true position was 60 m from the claim, with a radius of 140 m.

**Cause.** The run's input was not kept, and the same world has no incident offline, so the cause is inferred. Offline, 93 receivers heard that aircraft within 25 s, in an area of spoofing.
They change so fast that at most three of the seven [followed for growth](../drag-offs.md) had a known pair. Growth took that for an aircraft that only three clocks time, and among spoofed neighbours those need no second witness.
A scripted hub with one clock that drifts at 30 to 60 m/s gave the same alert. We do not know what made a clock drift in the cluster.

**Cured.** Growth that one or two clocks could feign does not convict while all the clocks, without any one, confirm the claim to 450 m.

**Test.** `test_one_drifting_clock_does_not_overrule_a_crowd_that_keeps_changing` in tests/core/engine/test_accord.py.
