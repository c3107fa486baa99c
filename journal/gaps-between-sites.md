# Gaps between sites

## The problem

After [the first cures](unproven-clocks-and-sites.md), about one coast in a hundred with a regional drag still had aircraft that were [`clean` beyond their resolution](bugs/cold-drag-is-clean.md). We printed each hearer's true error beside what it stated.

In seed 900164, the clocks north of a gap of 330 km agreed to 400 m, and so did those south of it. The two sides were 6.5 km apart, which was twice the drag. Every clock stated about 60 m, and a hidden offset of about 700 m.
Each side was well taught, by honest aircraft beyond the attack. But the gap lay within the attack, and aircraft that cross it all see it alike. What a clock states is a mean over all of its teachers, so no figure of one clock can show that.

## Options

| option | why not, or result |
| --- | --- |
| Solve for each clock's share of a common offset, beside the clocks. | It triples the solver's work and needs new fields in the model. It also assumes one offset everywhere, and this one was regional. Not built. |
| Ask more of a tie. | [Tried before](honest-doubts.md#young-lines). A tie bounds convictions too, so it lost a quarter of the alerts on drags. |
| Leave the best taught clock out of the hidden offset. | By its figures it would cure seed 720277, and not 900164. Not built. |
| Allow the widest gap 2 km, if it is over 200 km. | The worst error of those two seeds went from 1.5 times its resolution to 0.98. |
| **Leave the widest gap wholly free, if it is over 150 km.** | 0.84 on the 16 worst seeds that we had, and it needs no size for the error. |
| That, in place of the allowance for the worst direction. | It wins back 3% of resolution and about 20 lines, but seed 190016 fails again, at 1.01. |

The window already keeps what each receiver adds to its sums, so that a conclusion can leave any one out. It now keeps one more row, of what is seen only across the gap. The resolution is the worst of them all. A conviction does not use that row.

We had feared that this would cost coasts most of their resolution, since nearly all that they see is north against south. It cost about 1%. A coast's resolution is set by the direction that it sees *worst*, which is across the coast, and the gap adds little there.

## Result, and what it cost

These are the coasts among `cold-drags` seeds 930000 to 930299, which nothing was tuned to. 24ade7bd ran the first 114 of them.

| | coasts | spoofed aircraft `clean` beyond their resolution | coasts with over 1 in 20 | false incidents | alerted in 5 s; 30 s | honest messages `clean` | resolution, km |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24ade7bd | 114 | 10 of 7,634 | 2 | 3 in 1,334 hours | 7.1; 37.5% | 44.3% | 1.27 |
| now | the same | 0 | 0 | 1 | 6.8; **35.8%** | 43.5% | **1.35** |
| now | 139 | 0 of 9,185 | 0 | 1 in 1,628 hours | 7.4; 36.0% | 44.3% | 1.32 |

No error reached 0.9 of its resolution. In the one false incident, two of three hearers' clocks stepped within 2 s of each other.
The 161 inland worlds of those seeds had one such aircraft in 23,114, in seed 930215, at 1.1 times its resolution. We did not trace it.

Most of that cost is the first cures'. By itself, on 49 coasts with a regional drag from seed 900000, the gap took the resolution from 1.30 to 1.31 km and the clean share from 43.0 to 42.3%, and lost no alerts. On nine inland worlds it took the resolution from 0.62 to 0.64 km.
The window is 56 bytes larger. The engine's time for 28 s of 1,200 aircraft was 0.51 s at best, both before and after, on a busy machine.

## What is left

With clocks that are staged to follow a drag exactly, and to state no hidden offset, one gap gave errors of up to 1.75 times the resolution, and now gives 0.76. But two gaps still give 1.56, and one of 140 km gives 1.25.
To free every gap would leave nothing to a coast whose sites are all 150 km apart. No learned world has shown either case, so we did not try it.

## The same gap convicts

The link that follows the dragged aircraft makes [an honest one seem to drift](bugs/dragged-teacher-convicts.md). We tried a bar for that too: across a gap of over 250 km, two or three hearers convict only beyond the worst hidden offset among them.
It spared two of the three aircraft of seed 720145. On 48 fresh coasts, which had no false incident either way, alerts in 5 s fell from 7.8 to 7.4%, and in 30 s from 39.0 to 37.7%. That is many missed spoofs for each incident spared, so it was not taken.
