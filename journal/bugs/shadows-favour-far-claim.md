# With no clocks, lasting shadows made a claim 109 km out clean

On the fingerprint, at most 1 in 10,000 messages 100 km out may be `clean`, over all the clockless worlds together.
In `benchmarks/fingerprint_odds.py --seeds 6000 6001`, 85 of 213,606 were. All were of one aircraft, in a network that began with no model and had a lasting loss of 4 dB on every link.

## Causes

We fitted its tallies at its true place too. The claim beat the truth by about 2 nats in levels, which was luck: one near receiver heard it 16 dB too loud. The rest was ours.

- **Cells took shadows for terrain.** Each minute in a cell counted as a pass of its own, so one aircraft could block or open a cell. On flat ground, several cells at the true place were graded
  as partly hidden. Where errors last, a crossing now counts as one pass.
- **The bar learned late that errors last.** That share was guessed at 0.5 for 140 s, though readings 35 s apart had shown 0.74 within a minute. Other seeds' false cleans fell in that gap. The guess now rises with those readings.
- **The bar for belief served for `clean` too.** The last step now takes more over every far rival, in proportion to the share that lasts. It is cheap, since the 50 km ring already stops most of the same honest flights.

## Options

A rig fed simulated tallies straight to the fingerprint and its learners, so that each option also changed what was learned. It gave this aircraft's cleans, and the engine's honest shares within a few points.
The next table has 120 to 150 worlds of its kind, each with 25 aircraft just over 100 km out. Sharpness is the honest share over a bar that 0.1 to 1% of false tallies pass.

| each with those above | aircraft clean | believed | sharpness | honest clean |
| --- | --- | --- | --- | --- |
| the old bars and learning, on 151 worlds | 4 | 13 | 71% | 25% |
| one pass, and the earlier share, on 121 | 2 | 6 | 74% | 20% |
| the higher last step | 0 | 6 | 75% | 22%, with a 50 km bar of 2.1 for 2.2 |
| **a 50 km bar of 2.0, and more weight for silence** | 0 | 8 | 73% | 24% |

Without the rule for passes, this aircraft is clean again. So it is without the earlier share, or without the last step. The last row wins back honest cleans, and takes the worst world's cleans at 50 to 56 km from 3 to 4%, where 5% are allowed. In the end silence got two thirds of that extra weight.

| not taken | result |
| --- | --- |
| Leaving out most of the most helpful witness | No sharper, only a higher bar. |
| Ignoring how many messages a hearer decoded, once its level is known | Both tell of the same shadow. Sharpness rose by 4 points here and 9 among high sites, but not in strips, and a trained network lost a point or two. It is the next thing to try. |
| A quarter of a pass a minute everywhere | Sharper at 50 km, but shaded antennas convicted 46 honest aircraft for 29. Teaching its own cells protects an honest aircraft too. |
| Slower bearing levels, smoother ranges, firmer slopes, or more margin to teach | Within two points. |
| Barring the spoofed from teaching, which needs the truth | 13 points sharper. Most of what is left to gain is there. |

## On fresh seeds

| clean 100 km out | messages, or in the rig tallies | aircraft | aircraft from 200 km |
| --- | --- | --- | --- |
| the rig, shifted and mirrored, seeds 8000 to 8109 | 34 of 850,872 | 5 of 15,189 | 0 of 5,022 |
| the rig, dragged, 7000 to 7029 | 8 of 83,800 | 2 of 3,600 | |
| `benchmarks/fingerprint_odds.py --seeds 7000 7001` | 64 of 208,367 | 1 of 513 | 0 of 87 |

In the benchmark's mix of worlds the rig gives about 0.5 in 10,000, which rests on seven aircraft. One aircraft can take two seeds beyond the odds, as the last row shows. It is a drag-off, clean to 110 km, and is one of the rig's two.
The easier 50 km bar is the likely cause: before, those 30 seeds had 1 such tally. We kept it, since a cold start misses its floor at 2.1. The 2.5 million messages from 200 km come from too few aircraft to prove 1 in a million.

In `no-clocks`, seed 1000, 79.6% of honest messages were clean. A tally took 12.5 to 16.7 µs, against 12.1 to 15.2, on a busy machine.

## The drag-off

Its tallies showed a lead over the nearest rival that fell from 5.4 nats to under 1 as it was dragged. The mean over the ring stayed just above its bar.
A lasting loss can keep a claim ahead, but cancels when the track is compared with its own past. So `clean` is now withheld once any 50 km rival is within 2 nats, and has made up half of the usual lead.

| each on seeds 7000 and 7001 | clean 100 km out, of 208,355 | honest clean |
| --- | --- | --- |
| as it was | 64 | 43.0% |
| a 50 km bar that rises with the share that lasts, our first guess | 64 | 40.3% |
| withheld while the lead is halved | 29 | 40.1% |
| and until it is back to three quarters | 0 | 39.0%, and a young coast missed its floor |
| **that, only where over a fifth of the error lasts** | 0 | 40.9% |

The rule was fitted to this one aircraft. Seeds 9100 to 9103 had none of 431,482 clean, with it or without, so they show only its cost: 39.9% of honest messages clean, for 42.3%. One in a million from 200 km is still unproven.

Tests: seed 6000 of the first test in tests/core/engine/fingerprint/test_limits.py, and tests/core/learning/cells/test_lasting.py and test_learner.py.
The drag-off, of seed 7000 with 2 dB, is the second test in test_limits.py.
