# Using the echoes that the calibrator knows

## The problem

At the edges of a regional attack, 83.4% of spoofs were alerted in 30 s, where d751e578 had 90.1%. [We had guessed](odds-against-echoes.md#what-is-still-short) that another change to the judge was the cause. It was none.

Of seeds 140000 to 140007, seven lost about a point. Seed 140006, a drag at 10 m/s among receivers of which 56% echo, fell from 71 to 26%. There the median clock stated 336 m for all twelve minutes, with 35 m of noise.

An echo *strains* a survey: one aircraft's copies all misfit alike. A fit that strains a tenth of its sites is taken to be spoofed, so 165 of 174 were dropped. Sites that await a survey among noisy neighbours are doubted by 300 m, so they all were, for good.
d751e578 had the same fault, and on that seed a few more of its fits happened to pass. The calibrator knew the echoing bearings all along, and only its search for lines used them.

## What each change gave

Seed 140006, with each row added to those above. It shaped the rules.

| | in 5 s; 30 s, % | spoofed messages clean beyond their resolution |
| --- | --- | --- |
| d751e578 | 23; 71 | 8 |
| 5beaca6d | 13; 26 | 2 |
| The survey leaves out echoing sectors and those beside them. | 57; 88 | 15 |
| [One filter of all ranges](#one-filter-of-all-ranges) | 62 to 66; 88 to 89 | 78 to 86 |
| A clock publishes its echoing sectors, and the engine allows such a range 600 m. | 75; 92 | 0 |

The third row proves 110 of 137 sites in a minute, for 12. The sharper clocks of the third and fourth rows then convicted seven honest aircraft in three thin coasts that we picked for it.
Most had two or three echoes on one side, which is the pattern of a claim that is too near the coast. The odds allow only two faults. But those bearings were known, and the last row left none of the seven.

| tried for the survey | result |
| --- | --- |
| Only the echoing sectors | As good after a minute, and slower at first. |
| Only sectors that are known to be direct | Sites were 27 m out at the median, for 24. |
| Allow 30% of the sites to be strained | Quickest, but that bar is what keeps a spoof from moving sites. |
| For every receiver, at once | A wrong site feigns an echo, and careless sites were proven too slowly for test_sites.py. So a receiver's echoes are left out only once a fit has strained it. |

## One filter of all ranges

We logged every weighing of every drag, and dropped each of the four conditions of a conviction in turn. These are the drags then alerted in 5 s, on tuning seeds, of those that declare no error.

| without | real timing, of 52 | `jamming-drag`, 261 | coasts, 83 | `everyday`, 91 |
| --- | --- | --- | --- | --- |
| (all four hold) | 58% | 77 | 29 | 88 |
| a gap that is growing | 58 | 79 | 29 | 89 |
| a second witness | 58 | 79 | 34 | 88 |
| the odds against echoes | 58 | 78 | 29 | 88 |
| ruling out 730 m | 73 | 84 | 64 | 96 |

So the measure of the error's size is what holds drags back. It was made from the pairs of seven seated hearers, each carried forward from the last message that both heard. With ten hearers it was often three times as vague as the lagging window.

[A single filter](drag-offs.md#the-designs) had been turned down for 224 false alerts, but it was then deciding alone. Now the pairs still say whether a gap has grown and who could have feigned it, and the filter says only how large the error is.
We tried filters on the logged sums, against 744 drifts that stop at 650 m. The three last columns are drags alerted in 5 s.

| measure; chi-square | stopped drifts convicted | real timing, of 116 | coasts, 112 | `jamming-drag`, 513 |
| --- | --- | --- | --- | --- |
| pairs; 2.5 (before) | 15 | 54.3% | 28.6 | 76.4 |
| pairs; 1 | 51 | 64.7 | 41.1 | 77.6 |
| filter, with the pairs' stiffness and each hearer's lasting error; 2.5 | 8 | 57.8 | 26.8 | 77.0 |
| five times stiffer; 2.5 | 28 | 51.7 | 25.9 | 78.0 |
| **three times looser, with no lasting error; 4** | 16 | 62.9 | 33.9 | 78.2 |
| the same; 6 | 4 | 56.9 | 29.5 | 75.0 |
| twelve times looser; 2.5 | 19 | 62.9 | 35.7 | 78.2 |

We took 4.2. Weighing every open message at once gained nothing. A drag of 320 m/s outran the filter and was alerted a second later, so a message whose four ranges meet elsewhere now resets its pace.

With odds of 10 to 1, 34 fresh thin coasts then had 4 false incidents in 3,777 hours. We read three: in each an echo was setting in or ending, at the edge of a sector. So a drift now needs 30 to 1, as a steady gap did.

## Fresh seeds

These are seeds from 160000, first run once the rules were fixed. Each cell is the percentage alerted in 5 s and in 30 s, and then the false incidents.
"Now" is 8881da6d, but 416df278 for coasts, `thin-coasts`, `cold-drags` and `jamming-drag`. Where we ran both, they differ by a spoof or so.

| world | spoofs | honest hours | d751e578 | now | aim in 5 s |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 956 | 670 | 93.6; 98.2; 0 | 94.7; 98.2; 0 | 95 |
| coasts | 1,110 | 856 | 69.1; 88.0; 0 | 72.8; 88.9; 0 | 76 |
| `attack-edges` | 4,664 | 2,606 | 84.1; 93.2; 25 | 88.4; 94.1; 0 | no worse |
| `cheap-clocks` | 1,360 | 2,361 | 86.3; 93.7; 8 | 90.1; 95.4; 0 | |
| `thin-coasts` | 2,397 | 4,399 | 64.9; 85.9; 153 | 69.3; 86.2; 2 | |
| `cold-drags` | 542 | 105 | 13.1; 43.5; 3 | 13.1; 46.3; 0 | |
| `jamming-drag` | 1,082 | 575 | 79.2; 90.9; 0 | 77.9; 90.4; 0 | |
| real timing: drags | 81 | | 61.7; 92.6 | 66.7; 91.4 | 66 |
| jumps of 2 km | 85 | | 94.1; 97.6 | 91.8; 96.5 | |
| entering 200 km out | 84 | | 88.1; 98.8 | 92.9; 98.8 | |

The 60 seeds of real timing had one false incident at d751e578, and have none. Their gain in drags is four spoofs, so it is no surer than the tuning seeds make it. The two jumps were already late at 5beaca6d.
Worlds differ by more than versions do, so only the cells of one row compare. On seeds 140000 to 140007, which showed the loss, `attack-edges` went from 75.2; 90.4; 7 to 89.1; 95.1; 0.

**`jamming-drag` is still behind.** Three seeds are level, and 160000 has 68.5% in 5 s, for 70.9 at 5beaca6d and 74.8 at d751e578. [It has been traced since](bounds-of-detection.md), as have the two jumps.

## What stands in the way

- **`everyday`.** Of 39 late alerts among 630 on tuning seeds, 13 declared an error that excuses them, and 11 had at most one timed message in the 5 s. So 96.2% is the bound there. The other 15 are drags and entering spoofs, nearly all with two to six hearers.
- **Coasts.** Two thirds of their drags are late, and with no margin at 680 m a third would be. Three clocks on a coast see the error to about 50 m in one direction, and hardly at all in the other. At 10 m/s, each 50 m of margin is 5 s.
  Drags are a seventh of the spoofs, so 76% needs over half of that gain, and so convicts drifts that [stop short of the limit](bugs/error-under-680-m.md). Other frames and Comm-B wind are still not built.
- **Sites of echoing receivers.** About one in twenty is proven over three sigmas from its place, and one was 1.3 km out. If its traffic is on one side, an echo that nothing has shown yet is a wrong site.
- **A sooner survey for a shared offset.** A district that was never cleared is surveyed every 10 s. Every 2 s alerted a group about 10 s sooner, but the first fit that passes is the roughest, and in one of ten worlds it convicted an honest newcomer. Not taken.

Tests: tests/core/engine/test_echoes.py and test_growth.py, and tests/core/learning/clocks/test_bearings.py.

## After the last changes to sequencing

`benchmarks/detection.py everyday --seeds 170000 170005` had 1,910 episodes that two receivers heard. At 47b2d0a3, 79% were alerted in 2 s, 95% in 5 s and 98% in 30 s, where d751e578 had 75, 94 and 98%. Neither had a false incident, and both called 90% of honest messages clean.
