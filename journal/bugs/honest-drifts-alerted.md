# Honest aircraft are alerted as drifting, where clocks are cheap or hearers few

**Open,** as a rate of unconfirmed incidents that is under the ceiling of 1 in 1,000 hours. [Fresh seeds](../odds-against-echoes.md#fresh-seeds) gave 4 in 4,781 hours of `thin-coasts`, where we aim at 2 in 4,000, and 2 in 12,358 hours of the other three families. Seed 202 is cured. At 6da1de88 seeds 203, 140205 and 140400 still show it, and 140208 and 140401 no longer do. Those that we read each had a young or slipping clock.

Found by an independent test of detection: six unconfirmed incidents in 3,070 flight-hours, five of them "drifting, 700 m". Its worlds had slipping dongles, sites up to 500 m out, and some bearings 1 to 3 µs late.

**Cause.** In our copies of those worlds it was nearly always an echo that set in gradually, which two or three clocks cannot tell from a drag-off.
Seed 97007 of `poor-coast` was a smaller case: a gap of 300 m between two clocks that looked from almost one direction, one of which had just been learned again.

**Fix so far.** A small error must be [likelier than echoes and slips](../odds-against-echoes.md), by ten to one.

Tests: tests/core/engine/test_echoes.py, and seed 140205 as an expected failure in test_open_bugs.py.
