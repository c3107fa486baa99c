# Learning cells and radios

The rig and the worlds B6 and hard are those of fingerprint-statistic.md.

## Cells around each receiver, not one grid for all

A shared grid of 50 km cells in three height bands has about 600 cells in each receiver's range. In 20 minutes a
receiver sees about 13,000 km of track, so most would have been crossed once or never. It would also need a lookup for
every receiver at every rival. We did not build it.

What physics misses is mostly terrain, which blocks by bearing and elevation whatever the range. So each receiver has
its own 288 cells in those terms, and a skyline model lets one pass inform a whole column. Range is learned apart, in
rings, from a library of curves whose popularity comes from the network. A last table, counted from each tally before it
is learned from, turns both into odds. That table is why the same code fits worlds with quite other physics: whatever
the grades come to mean, their odds are observed.

From a cold start, well-heard tracks that were clean after 12, 60 and 240 s:

| world | 12 s | 60 s | 240 s |
| --- | --- | --- | --- |
| simulator | 80% | 94% | 99% |
| B6 | 51% | 75% | 93% |
| hard | 53% | 68% | 93% |

## Who may teach a cell

An aircraft can teach a cell the lie that then clears it. Over the first ten minutes in the hard world, with 5% of
aircraft 100 km out throughout:

| cells learn from | honest clean | spoofed clean |
| --- | --- | --- |
| every track not in doubt, after 40 s | 94.2% | 11.4% |
| clean tracks, after 15 s | 92.4% | 8.2% |
| clean tracks, after 40 s (kept) | 91.3% | 7.8% |

With a fifth of aircraft spoofed, a probation of 200 s gave 3.7% against 5.4%, but only 84% of honest messages were
clean. Barring the spoofed from teaching at all, which needs the truth, gave 2.9%. So self-teaching about doubles false
cleans in a young model. It is worst with little traffic, where one aircraft is most of what a receiver knows: 16% with
120 aircraft among 400 receivers. All this predates the learned margin and the closer rivals. With them, a like run
gave 2%.

Judging each aircraft by cells that only the other half of aircraft had taught would end it, at twice the size and
half the speed of learning. We did not build that.

## Gain steps

Comparing levels with the model would let spoofing look like a step, so each copy is compared with the same aircraft's
recent level at that receiver. Steps of 3 to 12 dB quarantined within 2 s, on the thinned samples that usable clocks
leave (14 copies a second) and on all of them (36):

| test | thinned | all | false quarantines per receiver-hour |
| --- | --- | --- | --- |
| mean change in each second, at 5 sigma | 36% | 68% | 0 |
| running sum over copies | 53% | 80% | 0.1-0.2 |
| and each antenna followed apart | 56% | 83% | 0.1 |
| and a lower bar, raised by false alarms (kept) | 67% | 89% | 1.6-1.9 |

Within 3 s the last row has 89% and 97%. The rest is latency: a sample is about 0.9 s old when it is sent, and waits
up to a second to be published. A false quarantine costs a receiver 6 s, and a missed step costs little, since levels
are capped and the worst receiver is always left out.

## Quarantine

Receivers that a regional spoof makes look wrong must not be blamed, so only aircraft that the others agree about raise
a charge. The first charge for deafness counted a silence at its full surprise, and kept about one healthy receiver in
400 out at any time. Capping each silence ended that.

Quick return and a sensitive charge conflict. A receiver that invents a few per cent of its reports from below its
horizon was freed by a run of good ones, so each offence now slows the next return. It still does not hold them all:
of six receivers that reported real aircraft at random levels, two were out after 200 s. Their levels do not fall with
range, which would expose them, but a quarter of real receivers fall by under 5 dB a decade too, so we do not use it.
Likewise, of five sites that were 100 to 184 km out, one was quarantined. The cells absorb the others.

## Speed

Fitting skylines for 4,000 receivers took 0.31 s, mostly in NumPy sums over a last axis of 12. With the short axes
first it takes 0.056 s.

A test that compared two equal models byte by byte failed. NumPy leaves the padding of a record uninitialised when it
copies, so equal models could get different versions. The model's records now have no padding.
