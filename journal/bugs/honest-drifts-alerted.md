# Honest aircraft are alerted as drifting, where clocks are cheap or hearers few

**Open.** Two remain in `thin-coasts`: echoes at two of five receivers (seed 202), and an echo beside bent clocks (seed 203). Neither has a test yet. [One rule](echoes-delay-drags.md) against the first kind has a cost in alerts.

Found by an independent test of detection: six unconfirmed incidents in 3,070 flight-hours, five of them "drifting, 700 m". Its worlds had slipping dongles, sites up to 500 m out, and some bearings 1 to 3 µs late.

**Cause.** In our copies of those worlds it was nearly always an echo that set in gradually, which two or three clocks cannot tell from a drag-off.
Seed 97007 of `poor-coast` was a smaller case: a gap of 300 m between two clocks that looked from almost one direction, one of which had just been learned again.

**Fix so far.** Growth that two receivers could feign must exceed three sigmas, and an echo too unless the bearing is known to be direct and the clock seldom slips. [The journal](../echoes.md) has the figures and the cost.

Tests: tests/core/engine/test_echoes.py.
