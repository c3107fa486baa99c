# Convicting only on what an echo would not give

## The problem

Our own worlds had 1 false incident in 8,420 flight-hours, and independent ones 6 in 3,070. Once the simulator had slips, warming, echoes and poor sites (`benchmarks/unkind.py`), the old judge gave 160 in 6,220 hours.
Nearly all were drag-offs that one or two receivers could feign. We replayed about thirty of them alone, and read their ranges.

| what we read | why it convicted |
| --- | --- |
| One receiver became 300 to 900 m late over 5 to 50 s, while other aircraft vouched for its clock. | We had taken it that an echo comes in a step, so that growth rules it out. |
| Two clocks stood 900 to 1,800 m apart. | An echo was taken to be 500 m at most, and only one of the two to be wrong. A clock that learned from an echo is early on other bearings. |
| One near receiver had an echo, and the altitude was refuted. | The second estimate left out each message's steepest receiver, which was not always the late one. |
| Two of four receivers had echoes. | The case held without any one, and four ranges often meet by chance. |
| One receiver of fifteen had an echo, and the case seemed to hold without it. | A message of ten other ranges took all ten rows of the window. The late receiver's share stayed in the total, and could no longer be left out. |

To two clocks, the first of these sends the same counters as a drag-off. So no statistic can cure it, and the only choice is how large an error they may assert.

## The options

We recorded each world's copies and models once, and replayed the engine on them with its thresholds in shared memory. A variant then takes seconds, and needs no compiling.
The false incidents are those left of the first 56, from 2,850 hours, of which the replays' coarser ticks reproduce 45.

| a drift that two receivers could feign must have grown by | other changes | false |
| --- | --- | --- |
| (before) | | 45 |
| 900 m, if one could feign it | two clocks need 900 m; the damning range is left out of the height | 9 |
| 1,000 m | two clocks need 1,800 m | 4 |
| 900 m and three sigmas, if one could; otherwise a second gap of three sigmas | and under five clocks need a gap of over an echo | 0 or 1 |
| **900 m and three sigmas** | the same | 0 |

The fourth row kept most of `jamming-drag`, but on the next 3,360 hours it had six false incidents, against three. We took the simpler, stricter row, and then cured those three:
the window's rows, an exact search for the damning range, and a declared error that an echo had added to. None of the 152 that we had listed was then left. Those are the seeds that shaped the rules.

## What each change costs

Alerts in 5 s; 30 s, on seeds 0 to 3 of the coasts (792 episodes), seed 0 of `everyday` (312) and of `jamming-drag` (274), and seeds 0 to 39 of real timing (176). Each row adds to those above.

| | coasts | `everyday` | `jamming-drag` | real |
| --- | --- | --- | --- | --- |
| d751e578 | 70.3; 90.8 | 93.9; 96.5 | 75.9; 89.4 | 75.6; 93.2 |
| an echo on every bearing, and [30 m for every claim](bugs/error-under-680-m.md) | 69.1; 88.1 | 92.0; 96.2 | 62.0; 83.2 | 72.7; 92.6 |
| a settling message may open an incident | 71.3; 88.4 | 92.3; 96.5 | 62.0; 83.2 | 74.4; 92.6 |
| a gap of over 20 km needs no new vouching | 71.3; 88.4 | 92.3; 96.5 | 62.0; 83.2 | 75.6; 92.6 |
| no echo on bearings that are known to be direct, with the calibrator that says so | 72.7; 91.0 | 92.9; 96.8 | 71.2; 89.1 | |

The 30 m alone cost 1.3 points of `everyday` and 3.7 of `jamming-drag`. The last row's `everyday` and `jamming-drag` are from before we gave the window's lag its due: see below.

**A settling message may open an incident.** A false claim must outlast a bad fix, and in thin sky the message that shows this is often one that only one receiver heard. That one may not be `suspect`.
Letting it be gained as much (71.5% against 71.7% on coasts), but breaks the rule of two witnesses. Now each message is tested again as it settles, with the lone ones since, and is revised if it opens an incident.

**The third and fourth rows added no false incident,** alone or together, among the 96 aircraft that the old judge had convicted in the second batch. Only fresh worlds can show ones that the old judge did not have: see the last section.
Letting four ranges that meet do without vouching gained nothing, and was not taken.

**The window's lag.** With 730 m for the window too, nine of sixteen drags were alerted by 800 m, where test_far_places.py asks ten. Its mean is 3 s old, so while an error grows it is 30 m short already, and that now counts as the margin.

## Measuring, then deciding

`steady.weigh` used to change ranges, update the track and convict in one function. Now `errors.py` has what an honest range can be out by, `steady.py` fills a `Case` and a `Drift`, and `decisions.py` is the table.
That made the echo a change of four lines in the table. It is only a start: the window's own bars, the height and the jump still decide where they measure, and only the two bars of growth are stated as odds.

## Fresh worlds

Fresh seeds had no false incident in 485 hours of `attack-edges` or 615 of `cheap-clocks`. But `thin-coasts` had about 5 in 846 hours, and 6 in the 240 hours of seeds 3002 and 3003.
Most were a clock that had just slipped, or had a new line, with only one or two others to compare. Those clocks were known to slip 4 to 19 times an hour, where kind ones slip less than once.

So a clock that slips over twice an hour convicts on no gap that needs every receiver, and none of its bearings counts as direct for growth. That left 2 of the false incidents on replay, and coasts at 73.4; 90.9.
Seeds 400 to 403 of `thin-coasts`, run only afterwards, had none in 510 hours. We did not measure what the rule costs in alerts where clocks do slip.
