# Two falls that were none, and what bounds each aim of detection

## The problem

[The last figures](known-echoes.md#fresh-seeds) had real jumps alerted in 5 s falling from 94.1 to 91.8%, and `jamming-drag` from 79.2 to 77.9%. In the whole `world`, attacks alerted in 5 s had fallen from 94 to 88%.
We suspected the known echoes, the filter of drags and held logs.

## Real jumps

The fall was two jumps of 85. So we [forked the recording](real-misses.md) at 1,445 onsets, the same for each version, on five runs that each lack five aircraft for two minutes.
An entering spoof here takes a new address, so its own flight has taught the clocks. That is kinder than the benchmark. Each cell is the percentage alerted in 5 s; 30 s.

| | jumps, of 550 | drags, of 349 | entering, of 546 |
| --- | --- | --- | --- |
| d751e578 | 94.9; 97.3 | 55.3; 92.6 | 83.7; 95.2 |
| dfd310e3 | 95.1; 97.1 | 63.0; 91.1 | 93.2; 98.5 |
| **Time with two vouchers ages a clock at a quarter of the pace** (f8d4ff97) | 95.1; 97.1 | 63.6; 91.4 | 93.2; 98.5 |
| The same, at the full pace | 95.3; 97.3 | 63.9; 91.4 | 93.2; 98.5 |
| No clock is ever doubted for its youth | 95.3; 97.3 | 64.2; 91.7 | 93.2; 98.5 |

So jumps had not fallen. But one of the two had a cause. A [young clock](honest-doubts.md#a-calibrator-that-is-behind) states the wander of a restless one, and it aged only while three aircraft vouched for it.
In a thin sky it stayed young for good: in seed 160047, five GPS clocks stated 12 m/s after 17 minutes, where d751e578 stated 2.5. That jump is now alerted in 5 s.
At the full pace, the starved calibrator of test_ties.py understated one pair, so we took a quarter. On four more of its seeds, neither understated any.

The other jump, in seed 160017, showed only to one receiver. d751e578 had given it a first line 6 s before, and we had not. We did not trace which of the [stricter rules for teachers](honest-doubts.md#young-lines) refused it.

## The whole world

We scored two worlds like it in one process, with 3,000 receivers, a hub and 447 spoofs. 070f97ff alerted 98.0% in 5 s and 8881da6d 98.2%, and both called 98.3% of honest messages clean.
In the cluster, a quarter of the cut's attacks begin at its very instant. [Their alerts wait for the failover](where-the-time-goes.md#the-share-alerted-in-5-s-depends-on-one-instant), which ends about 5 s later. That probably explains the fall. Our worlds held no log.

## `jamming-drag`

We guessed that 300 dragged aircraft feign echoes, and so cost the network its direct bearings. They do not: every bearing stayed direct. These are seed 160000's 254 drags, in 5 s; 30 s.

| | |
| --- | --- |
| d751e578 | 74.8; 88.6 |
| dfd310e3 | 68.5; 87.0 |
| with no bearing that echoes, or with all direct | the same |
| with no clock that is expected to slip | 70.5; 88.2 |

We then read each late drag's evidence. Of those that d751e578 had alerted in time, four or five had three or four clocks, and odds of about 15 to 1 against a slip, where 30 are needed. Those odds are what keeps thin coasts' false incidents down, so they stay.
Most of the rest were just short of ruling out 730 m, or had one witness.

Several other late drags had every kind of evidence, but no pair had been parting in the last 2 s. A track already counts as growing for 4 s, so that second timer is gone.
[We had refused this](real-misses.md#what-each-change-gains) while the pairs also measured the error's size. Each cell is before; after, on tuning seeds.

| | spoofs | in 5 s, % | false incidents |
| --- | --- | --- | --- |
| `jamming-drag`, where d751e578 has 73.2 | 1,327 | 72.4; 72.8 | none in 716 hours |
| `thin-coasts` | 564 | 71.8; 72.3 | none in 1,019 hours |
| coasts, and real timing | 601 and 1,445 | the same | none |
| drifts that stop at 650 m | 929 | | 15; 16 are alerted |

## Fresh seeds

These are seeds from 190000, at 2c769b21. [The manual](../docs/detection.md#results) has all of them. Here are those that d751e578 ran too, as the percentage alerted in 5 s and in 30 s, and then the false incidents.

| world | spoofs | honest hours | d751e578 | now | honest messages clean, % | aim in 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 1,905 | 1,339 | 94.3; 97.8; 0 | 94.9; 97.8; 0 | 89.5; 89.6 | 95 |
| coasts | 1,657 | 1,197 | 71.7; 88.8; 0 | 74.8; 89.6; 0 | 47.3; 47.4 | 76 |
| `jamming-drag` | 1,649 | 860 | 75.0; 89.8; 0 | 76.3; 89.6; 0 | 87.6; 87.7 | |
| no clocks, untrained | 956 | 670 | 42.2; 60.1; 0 | 43.1; 60.1; 0 | 69.7; 71.5 | |
| `thin-coasts` | 2,241 | 4,398 | 60.9; 80.8; 155 | 65.3; 81.2; 5 | 42.8; 47.5 | |
| `cheap-clocks` | 1,291 | 2,658 | 88.1; 94.6; 17 | 90.6; 95.4; 0 | 86.9; 87.4 | |
| `attack-edges` | 3,949 | 1,969 | 80.2; 93.0; 10 | 87.4; 93.1; 0 | 80.6; 81.2 | |
| `cold-drags` | 10,596 | 1,808 | 14.7; 59.5; 9 | 23.2; 63.4; 1 | 67.4; 68.8 | |
| real jumps | 420 | | 95.5; 97.9; 0 | 95.5; 96.9; 0 | | 94 |
| real drags | 407 | | 60.0; 88.7 | 64.1; 88.0 | | 66 |
| real entering | 416 | | 74.5; 93.5 | 83.9; 94.2 | | 82 |

**Thin coasts miss the aim of 2 false incidents in 4,000 hours.** The 36 worlds that we had planned had 6 in 4,594 hours. We then added 28, to compare with dfd310e3, which made 7 in 7,798. dfd310e3 had 4 in those 64, and three are common to both.
We reran three of the other four with only the two changes above, and none showed. So few cannot tell the versions apart, and the 2 in 4,399 hours of the last seeds was probably luck. Six of the seven came in a network's first 310 s. We read none of them.

**Stated doubts.** Pairs of clocks were beyond three sigmas in 1.3% of checks on thin coasts, and 0.8 to 0.9% in the other three families. Without clocks that had just stepped, it was 0.19%, and 0.04 to 0.07%. We count pairs and not clocks, and one wrong clock spoils about two.

**Tracks.** Of 35,000 points in `warming-coast`, 99.8% were inside their radius, and 97.1% in the worst of ten worlds. In `unkind-coast`, `sick` and `no-fix`, over 99.9% were. [The staged case of three hearers](bugs/sick-clock-misplaces-tracks.md) still fails.

**Cold starts on real timing.** Of 300 during a drag, none had a false incident, and 54% of the drags were alerted.

Two things are worse than in d751e578. Both were so at dfd310e3.

- In `cold-drags`, 311 of 6.3 million spoofed messages were `clean` beyond their resolution. The 120 worlds that both ran had 87, for none. Nearly all were in seeds 190016 and 190130, two coasts where a whole region is dragged as the network starts. That is [an open bug](bugs/cold-drag-is-clean.md).
- On thin coasts, 0.13% of the messages that were heard have no verdict of their own, for 0.016%. In the one world that we read, each had the same bytes as another message that was judged, and most had one hearer.
  That is the price of [identity by counting](counting-and-proof.md). In six worlds of 500 s, from seed 190003, 2,822 of 1.87 million messages had none, and no bytes that were judged had fewer verdicts than any one receiver had heard sendings.

## What bounds each aim

- **Among 400 receivers,** declared errors and messages that nobody times [leave 96.2%](known-echoes.md#what-stands-in-the-way).
- **Coasts.** Of 601 spoofs on tuning seeds, 149 were late. Drags are 59 of those, and only 7 of them were under 2.5 s late. Entering spoofs are 39, and most of the other 51 had only two or three hearers.
  With so few, an echo or one wrong clock gives the same ranges. So what is left needs a smaller margin at 680 m, or no second witness, and [we have measured both](odds-against-echoes.md#what-is-still-short): the first breaks that limit, and the second the ceiling on false incidents. Other frames and the wind of Comm-B replies were never built.
- **Real drags.** At 40 m/s, the last message that can count is about 900 m out, and must rule out 730 m by two sigmas. That takes a sigma of about 80 m. We read 45 drags that were over a second late, and 39 had an error ellipse whose radius was larger than that. Most had five to eight hearers.

## The cost of learning

At half of `growth`, no function has over 14% of the calibrators' time: `watch` has that, the solver 7%, and the radios together 37%. We found nothing cheap there.

Two thirds of the learner's time went on cells' sight and districts' shades. The first now works in blocks that stay in the cache, and the second by square and not by receiver.
For a region of 15,000 receivers they take 0.19 and 0.025 s, where they took 0.26 and 0.075, and sight needs 149 MB at most, for 317. We did not measure that in a cluster.
In `world`, the larger part is [second looks](second-look.md#what-bounds-a-look), which are unchanged.
