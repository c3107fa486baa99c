# A counter that steps during a stall can give a wrong time with the basis `sent`

Cured. Found by the first test of `time_basis`. With a clock fault a minute and one ingest node frozen, three verdicts said `sent` and were 1.1 s early. All were `insufficient_coverage`, and had one copy.

**Cause.** One counter was believed if ingest had measured its lag on a connection that had lasted, and no place contradicted it. Ingest took this counter's step back for a longer lag, and no place spoke against it.

**Fix.** A lone counter in a backlog now needs [a place that agrees](../two-signs.md). A spoofed claim has none, so a spoof that spools bring one after another is alerted with the `time` of its arrival. That had put us off this rule once.
But the alert's `spoofed_from` is still the time of sending, and its `true_radius_km` now grows by as far as the aircraft can have flown by its `time`. Every `arrived` verdict had lacked that.

Tests: `sick clocks` with `frozen` in tests/core/engine/test_promises.py, and tests/core/engine/test_time_basis.py.
