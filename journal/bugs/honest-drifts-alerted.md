# Honest aircraft are alerted as drifting, where clocks are cheap or hearers few

**Open,** as a rate of unconfirmed incidents. `thin-coasts` seeds 932000 to 932067 gave 2 in 8,050 hours, of which one was a drift. That meets our aim of 2 in 4,000.
[0.6](../bounds-of-detection.md#fresh-seeds) gave 7 in 7,798 hours, on other seeds. Six came in a network's first 310 s. At 8881da6d seed 160017 shows it, and 160003 and 140205 no longer do. Earlier ones that we read each had a young or slipping clock, or an echo that was setting in.

Found by an independent test of detection: six unconfirmed incidents in 3,070 flight-hours, five of them "drifting, 700 m". Its worlds had slipping dongles, sites up to 500 m out, and some bearings 1 to 3 µs late.

**Cause.** In our copies of those worlds it was nearly always an echo that set in gradually, which two or three clocks cannot tell from a drag-off.
Seed 97007 of `poor-coast` was a smaller case: a gap of 300 m between two clocks that looked from almost one direction, one of which had just been learned again.
In seed 700018 of `cold-drags`, one of three hearers had an echo of 800 m that was setting in, and a neighbour's clock was out by as much while it stated 72 m.
In seed 900077, the clocks were true, and three neighbours had echoes of 670 to 870 m. In 900128 an echo of 420 m set in.

**Fix so far.** A small error must be [likelier than echoes and slips](../odds-against-echoes.md), by thirty to one, and [known echoes count for little](../known-echoes.md).

Tests: tests/core/engine/test_echoes.py, which has seed 140205. Seeds 900077, 900128 and 160017 are one expected failure, in test_open_bugs.py.

**One was confirmed.** Seed 887027 of `thin-coasts` has a false incident at 329 s that is later confirmed. It came with bb9e75fb. Taking out that commit's rule on roughly known sites, or its wider doubt for young clocks, leaves it, so we suspect [the rule on gaps](../gaps-between-sites.md), by way of which messages teach the clocks. It is not traced.
We kept the commit, since the false `clean` verdicts that it ends are worse: fresh thin coasts have had 5 false incidents in 11,776 hours with it, which is under half of the ceiling.
