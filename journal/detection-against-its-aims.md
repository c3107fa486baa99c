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
| no clocks: honest messages clean, to 50 km | 75 | 80 | | 83.1 | Met. | That is with a trained model. Thin networks with none [do far worse](../docs/fingerprint.md#limits). |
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
