# Where the fingerprint's bars belong

Without clocks three things missed. Some messages 100 km or more out were clean. A 200 km spoof with no jump often went
unalerted. And only 88% of jammed aircraft were alerted in 10 s.

We used twelve harsh worlds of the [second simulator](second-simulator.md), eight seeds each: 45 to 300 receivers, 600
aircraft, a third of them spoofed, and 330 s from a cold start. A second rig replayed 5,200 honest flight-hours of
tallies from both simulators, with their claims moved, to see the tails. All this is on seeds that were tuned to.

| all 96 runs | before | after |
| --- | --- | --- |
| messages 200 km or more out that were clean | 235, of 3 aircraft | 0 |
| messages 100 km out that were clean | 0.30% | 0.17% |
| well-covered honest messages clean, after the first minute; in the worst world | 96.9%; 92.6% | 95.9%; 90.2% |
| the same, from 20 to 60 s | 82% | 63% |
| 200 km, no jump: alerted in 10 s; at all | 71%; 88% | 80%; 92% |
| jumps of 60, 100 and 200 km alerted in 10 s | 51%, 88%, 97% | 81%, 97%, 99% |
| median time to alert on a gross jump | 2.35 s | 1.74 s |
| strongest case against an honest flight; its bar | 6.9; 11 or more | 5.4; 8.1 or more |

So a cold start now takes about 15 s longer to call traffic clean, and that was the price of the first two rows. The
zero is no guarantee: versions on the way, which differed little, had 0 to 174. One 200 km spoof among mountains, a faint
transponder whose first tally fell in a fade, is still clean for 52 messages. Three worlds still alert on under 90% of
200 km spoofs with no jump (77, 84 and 88%).

## Clean

We guessed that mountains were the cause, and did find a fault. From a summit, every lower aircraft fell in the bands
just above the horizon. Elevation is now taken at the lower end of the path. It moved no figure by much. The real
causes were these:

- **A young model.** Of tallies 100 km out, 5% were clean in a run's first 30 s, 2.4% in the next 30, and 0.26% later.
  The margin began at its least, and a young model can spare no more. Now it begins at 4 and halves in 40 s at the
  fastest. Beginning at 8 cut honest cleans in the first minute from 87% to 32%, and held back the learning of cells.
- **Spoofs lowered their own bar.** The margin was a low quantile of all traffic not in doubt, so a few unalerted spoofs
  pulled it to its floor. Traffic that fits a rival better now has no say.
- **The 200 km ring is coarse.** Asking 6 more of it, in place of 3, cut its false cleans from 9 to 3 at the same honest
  share. It is now 7.

The hearers must now favour the claim even without the most helpful one. We had thought that cost 3 to 4 points. At the
higher margins it costs 0.1 to 0.5, and 1.4 among mountains.

No other statistic beat the plain margin at an equal honest share. We tried the best rival in place of the ring's mean,
the inner ring, the case against the claim, counts of odd receivers, and scaling by the track's age.

## Who may teach a cell

A stricter margin made things worse than it should have, which showed a vicious circle. Only clean tracks taught cells,
and a wrong cell spoils the fit of just the flights that could correct it.

| a track teaches if its margin is over | hard world: honest clean | 100 km out and clean | with sparse traffic |
| --- | --- | --- | --- |
| 2, after 40 s | 88.6% | 0.60% | 0.14% |
| **-2, after 40 s** | 91.8% | 0.35% | 0.60% |
| anything not in doubt, after 40 s | 92.6% | 0.45% | not run |
| -2, at once | 94.4% | 0.38% | 1.24% |

The last two columns rest on one to six aircraft each. Probation looked useless until the sparse world, so it stayed.

## Suspect

We expected a better rival to be the answer, and searched for the likeliest place whenever the claim was in question.
That doubled the cost, and gained as much as lowering the bar by 1, with the same rise in honest cases. These gained a
point or less too: a fifth power for transponders, a rival's own power, more weight for silence, and discounting evidence
for the claim as well as against it. The last also convicted an honest flight. Mixing in the plain ratio gained two
points, but would let one receiver convict.

The gain was in the honest tail. Nearly all of it had three causes:

| cause | worst case | change |
| --- | --- | --- |
| Busy receivers were trusted after 5 s, on a model that was still nonsense. | 11.3 | Trust takes 30 s. Until then a receiver's cells count for a quarter. |
| A low aircraft was heard from nearby, in cells that far ones had shown to be blocked. | 9.9, with that last option | A blocked cell counts in proportion to range, up to 300 km. |
| Silence added up over minutes. | 7.7 | It adds 2 a tally, not 3, plus twice what the hearers show. |

The strongest honest case in 5,760 hours of our simulator fell from 11.3 to 4.3, on other seeds. The bar went from 10 plus the tallies'
weight to 6 plus it, until one first tally reached 7.2. It is now 7.5 plus 0.6 of the weight. One very strong
transponder among mountains reached 12 in the replay, which would be a false incident in 5,200 hours.

## Jumps

The plan was to spot many aircraft that claim one place, and carry that through the model. We did not build it, since
one aircraft's own history holds as much. A track that was clean to 50 km a second ago cannot be 70 km out. So if it
stops and the same receivers carry on hearing the new claim, the new claim is false. It needs three messages whose
hearers are not against the old place, where it used to need three that clearly favoured it.

A jump's first message was also wasted, because it is judged before it can be decoded. It is now compared once the second
has come, and two that clearly favour the old place convict, as they do with clocks.

## On seeds that were not tuned to

Four more seeds of each harsh world gave much the same: no clean message 200 km out, 0.14% at 100 km, 95.5% of honest
messages clean, and 92% of 200 km spoofs with no jump alerted. The mountain world fell to 87.6% clean.

Jamming without clocks did not carry over. It reached 97% in 10 s on four tuning seeds, but on the reporting seeds went
only from 88 to 92%. Of 59 late aircraft in a recount, 16 were within 50 km of the false airport, which only the idea that
we did not build could catch. Another 20 had under five messages with two witnesses in those 10 s.
