# Detection against its aims

## The problem

The manual's figures were of 6063c00d, and the engine had changed since. Its real rows rested on about 130 spoofs each, and [other seeds](real-misses.md#on-fresh-seeds) gave up to eleven points less.
So we ran `benchmarks/figures.py` once at f5afc9b5, on seeds from 73000, with three times as many real spoofs. It took 205 core-minutes.
That found [a bug](bugs/one-drag-withholds-clocks.md). After its cure we ran only real timing again, at 3fdc2e87 on seeds 74000 to 74381.

## Every aim

The middle run is of several commits between the other two, and has only some cases. Its real rows are of 62ce3b65. A figure after "then" is of 3fdc2e87. Pairs are the shares alerted in 5 s; 30 s.

| | aim | 6063c00d, seeds from 6000 | seeds from 7000 | f5afc9b5, from 73000 | met? | why |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 94; 98 | 94.2; 98.3 | 94.7; 97.8 | 95.0; 97.9 | In 5 s. **Missed** in 30 s by 0.2 and 0.1 in the last two runs. | 30 of the 40 late episodes have two to four hearers. Two fewer would meet it. |
| coasts | 66; 85 | 72; 88 | | 69.8; 88.4 | Met. | `coast-8` alone has 51; 78. |
| `jamming-drag` | 70; 88 | 76; 90 | | 82.8; 92.5 | Met. | [The test of growth](drag-offs.md) |
| `rounded`, after 40 minutes | within 2 points of `everyday` | 92; 98, against 93; 98 on its seed | | 95.3; 98.1 | Met. | [The survey](site-survey.md) |
| the same, with careless sites | within 3 | 92; 98 | | 95.3; 98.1 | Met. | The same |
| real jumps of 2 km, in 30 s | 97 | 96.8 | 98.4 | 95.9, then 97.3 | Met in two runs, and **missed** in two, by up to 1.1. All 1,275 spoofs give 96.9. | The last two runs' misses were not alerted while they lasted. We did not read them. [Earlier misses](real-misses.md#the-misses-in-30-s) mostly had hearers with no clocks. |
| real drags, in 30 s | 90 | 93.1 | 88.6 | 93.1, then 91.7 | Met, with 91.9 of all 1,198. The middle run **missed** by 1.4. | Hearers with no clocks, or that see little of the error |
| real entering spoofs, in 30 s | 95 | 94.9 | 90.2 | 91.2, then 93.5 | **Missed** in all four, by 1.5 in the last. All 1,260 give 92.4. | One group of receivers hears too few aircraft to calibrate, which alone [costs 5 points](real-misses.md#the-misses-in-30-s). |
| real drags, in 5 s | 60 | 71.8 | 61.1 | 66.2, then 62.8 | Met. | |
| real incidents that open only as a spoof ends | none where clocks can tell the true side, else unconfirmed | 18 of 576 | 27 of 768 | 57 of 1,920, then 66 of 2,292 | All are unconfirmed. **Not shown** that no clocks could tell. | The benchmark does not ask that. |
| no clocks: honest messages clean, to 50 km | 75 | 80 | | 83.1 | Met. | That is with a trained model. Thin networks with none [do far worse](fingerprint-rules.md). |
| false incidents | at most 1 in 1,000 hours, over 5,000 | 0 in 7,475 | | 1 in 8,512 | Met in simulation: at most 0.56, at 95% confidence. | Other benchmarks had [three more](#false-incidents). |
| clean beyond their resolution | no more than before | 0, but 0.4% with a false altitude | | 0, but 2.4% with a false altitude | Met, against 6063c00d. | That commit has 2.4% on this seed too. A resolution is horizontal. |
| the same, in the fingerprint's worst worlds: 50 to 56 km out; 100 km or more | 5%; 1 in 10,000 | ; 85 of 213,606 | 0.4%; 64 of 208,367 | 1.6%; 0 of 209,808 | Met in the last run. The last two together **miss**, with 1.5 in 10,000. | [Errors come an aircraft at a time](bugs/shadows-favour-far-claim.md#on-fresh-seeds). |

`stalls` fell from 85 to 72% in 30 s, and `town` from 57 to 50%. We suspected the engine, but it is the seeds: on these, 6063c00d has 72 and 50% too.

The old bugs' scripts were [run again](rerunning-old-bugs.md) too.

## False incidents

| where | what |
| --- | --- |
| real timing, seed 73274 | Two honest aircraft got unconfirmed incidents for drifting away. One opened 52 s into another aircraft's drag, and one 9 s after that ended. They cleared after 4 and 12 minutes. [Cured](bugs/one-drag-withholds-clocks.md). The 382 later seeds had none, which alone proves little of so rare a fault. |
| `town`, seed 73000 | One, unconfirmed. 6063c00d has it too. Not traced. |
| `second_look.py`, seeds 73000 to 73002, with no options | One, with stalls and without. 6063c00d has one too. Not traced. |
| `forgers`, seeds 73008 and 73013 | One each, unconfirmed. That is an attack, and a [known limit](bugs/forgers-frame-aircraft.md). |
| `dead-calibrators`, seed 91000 | One. [Cured](bugs/strayed-clocks-refute-altitude.md). |
| `forgers`, seeds 97003 and 97006, at 52931e26 | One each, unconfirmed |
| `poor-coast`, seed 97007, and real timing, seed 4214, at 52931e26 | One each, the second confirmed. [Not traced](untraced.md). |

## Tracks

The manual said that 99.6% or more of the coast's points are inside their radius. That was of three kind seeds. We ran 13: 7000 to 7002, and 73000 to 73009.
Seeds 73000 to 73002 together have 100.0%, and seven others each have 99.0% or more for any number of hearers. These are the rest:

| seed | hearers | inside | what is outside |
| --- | --- | --- | --- |
| 73009 | 3 | 72.2% | All 151 points of one aircraft, 21 km out at the median, with a radius of 0.8 km. 6063c00d has 73.3%. |
| 7000 | 3 | 97.1% | All 30 points of one aircraft, 17 km out, with a radius of 1.6 km |
| 7002 | 4; 5 or more | 97.9; 89.3% | Near misses: 99% of errors are within about 510 m, and the median radius is 370; 297 m. |

The first two are wrong answers, and are open, with no test. They look like [a track at the other place that fits three ranges](bugs/track-on-wrong-side.md), but we did not trace them.

## What the cures cost, against 2335af33

Pairs are 2335af33; ed8e1533, on fresh seeds: 95000 to 95002, and to 95031 for real timing. Neither had a false incident, in 1,531 simulated flight-hours or on real timing.

| case | episodes | in 5 s, % | in 30 s, % | confirmed, % | honest messages clean, % |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 959 | 93; 92 | 97; 97 | 97; 91 | 90.7; 90.8 |
| `coast-8` | 155 | 54; 53 | 78; 78 | 54; 34 | 11.8; 12.0 |
| `coast-14` | 213 | 70; 69 | 86; 86 | 75; 58 | 46.0; 46.1 |
| `coast-22` | 226 | 80; 78 | 95; 95 | 91; 75 | 70.9; 71.1 |
| `jamming-drag` | 833 | 72; 70 | 89; 89 | 94; 77 | 89.0; 89.0 |
| real: a jump of 2 km | 46 | 98; 98 | 98; 98 | | |
| real: dragged at 40 m/s | 49 | 63; 61 | 86; 88 | | |
| real: 200 km out on entering | 43 | 77; 79 | 93; 93 | | |

The median in `jamming-drag` rose from 2.1 to 2.8 s, probably by [the margin for stopped drifts](bugs/error-under-680-m.md). Fewer are confirmed since [three forgers must not confirm](bugs/forgers-frame-aircraft.md).
On real timing, 7; 5 of 192 spoofs opened an incident only as they ended. True positions there were 98.7; 99.8% inside a median radius of 0.17; 0.50 km, which now [allows for a false altitude](bugs/false-low-altitude-outside-radius.md).

The simulated rows are from `benchmarks/detection.py everyday coasts jamming-drag --seeds 95000 95002`.

## The whole run at 52931e26

[The manual](detection-rules.md#results) has its figures, on seeds from 97000. `everyday` has 93.96; 97.97, which is one episode short of each aim.
All three real rows **miss** their aims in 30 s: jumps by 0.8, drags by 0.4 and entering spoofs by 3.5. [On these seeds, 2335af33 misses them too](cost-of-the-fixes.md#engine-5-against-2335af33-on-real-timing).
We ran neither this nor the comparison with 2335af33 again after the engine's later fixes, up to 4e0a4fc5.

## The figures that it replaced

These are of engine 5 as dd058dbe recorded it, on seeds from 91000. `siege`, `lagging-shard` and the surveyed cases are of f5afc9b5, on seeds from 73000, and the real rows of 3fdc2e87, on 74000 to 74381.
*Worst* counts neither ed8e1533 nor 52931e26. In `no-clocks`, 78% of honest messages were clean. With a false altitude, 0.4% were clean beyond their resolution.

| case | episodes | in 5 s | in 30 s | worst | confirmed | honest messages clean | median resolution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 1,920 | **94.4%** | **98.3%** | 94.2; 97.8 | 88% | 90% | 0.45 km |
| of those, with 2 hearers | 70 | 31% | 74% | 31; 73 | | | |
| with 3 | 79 | 72% | 92% | 63; 88 | | | |
| with 4 | 63 | 89% | 97% | 81; 92 | | | |
| with 5 or more | 1,708 | 98% | 100% | 98; 99.4 | | | |
| `coast-8` | 237 | 51% | 83% | 51; 78 | 31% | 10% | 0.99 km |
| `coast-14` | 366 | 70% | 87% | 70; 87 | 54% | 48% | 0.88 km |
| `coast-22` | 378 | 83% | 95% | 82; 92 | 71% | 68% | 0.80 km |
| `town`: 12 receivers within 4 km | 86 | 47% | 55% | 39; 50 | 48% | 5% | 50 km |
| `rounded-surveyed`: sites listed to two decimals, after 40 minutes of traffic | 954 | 95% | 98% | 92; 98 | 97% | 90% | 0.46 km |
| `careless-surveyed`: also a sixth kilometres out, and most heights wrong | 954 | 95% | 98% | 92; 98 | 97% | 90% | 0.46 km |

| attack | case | episodes | in 5 s | in 30 s | worst |
| --- | --- | --- | --- | --- | --- |
| a jump of 5 km or more | `everyday` | 753 | 97% | 100% | 97; 99.7 |
| the same, with every clock useless and 20 minutes of training | `no-clocks` | 124 | 93% | 99% | 88; 97 |
| altitude 6 km out | `altitude` | 319 | 54% | 73% | 51; 72 |
| every aircraft within 400 km of a coast circles one airport, for 48 minutes | `siege` | 391 | 68% | 93% | 61; 93 |
| 90% of a small network is 3 km out by one offset, from a cold start | `shifted-3km` | 366 | 58% | 87% | 58; 87 |
| 300 aircraft are sent to one airport as 15% of receivers drop out | `jamming` | 289 | 94% | 97% | 90; 94 |
| the same, as a drag-off | `jamming-drag` | 847 | 85% | 93% | 76; 90 |

| case | what happens | in 5 s | in 30 s | worst | honest messages clean |
| --- | --- | --- | --- | --- | --- |
| `outages` | About once a minute all frames stop for 6 to 30 s. Half of the time the clocks are forgotten too. | 63% | 99% | 59; 97 | 81% |
| `dead-calibrators` | No clock or radio is published after the first 40 s. | 93% | 98% | 92; 98 | 84% |
| `stalls` | A third to all of the feeds stall for 4 to 130 s, and then catch up. | 50% | 68% | 50; 68 | 50% |
| `lagging-shard` | Half of the aircraft are judged up to 80 s late, against the newest model. | | | | 76% |

| case | flight-hours | false incidents |
| --- | --- | --- |
| `honest` | 739 | 0 |
| `sick`: restarts, clock jumps, gain steps and liars | 688 | 0 |
| `poor-thin` and `poor-coast`: few copies, careless sites and sick receivers | 2,199 | 0 |
| the honest flights of engine 5's cases above | 3,389 | 1, in `dead-calibrators` |
| **together** | **7,015** | **1**: about 0.7 per 1,000 hours at most, at 95% confidence |
| `forgers`: three neighbours forge timestamps to frame and invent aircraft | 1,019 | 0 |

| well heard | spoofs | in 5 s | in 30 s | worst |
| --- | --- | --- | --- | --- |
| a jump of 2 km | 522 | 95.8% | 97.3% | 94.4; 95.9 |
| dragged at 40 m/s | 492 | 62.8% | 91.7% | 61.1; 88.6 |
| 200 km out on entering | 510 | 79.8% | 93.5% | 73.7; 90.2 |
