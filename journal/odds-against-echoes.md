# Weighing a small misfit by its odds against echoes

## The problem

[Allowing every unknown bearing an echo](echoes.md) ended the false incidents, but [drags at a cold start](fewer-false-incidents-cost.md) that were alerted in 30 s fell from 57 to 35%.
The allowance asked only how wide a gap was. Yet an echo is late, rare and at one receiver, where a false claim moves every range in the pattern of its bearing.

## Method

We recorded the copies and models of about 110 worlds, with 4,150 honest hours, and replayed them once with small convictions switched off. Each time that one was near, we kept all that the track knew: 366,000 rows.
A table of decisions then takes under a second to try. The old table, tried so, gave the live figures to within half a point.

Each cell is the share alerted in 5 s; 30 s. These are tuning seeds.

| table | `cold-drags` | `thin-coasts` | `jamming-drag` | false, in all |
| --- | --- | --- | --- | --- |
| the allowance | 18.0; 45.1 | 68.8; 84.1 | 74.1; 88.3 | 0 |
| none, for a steady gap | 21.0; 54.1 | 69.2; 85.0 | 74.1; 88.3 | 2 |
| none, for a drift | 20.3; 51.0 | 69.0; 86.7 | 74.5; 89.8 | 43 |
| none at all | 22.6; 57.7 | 69.4; 87.2 | 74.5; 89.8 | 45 |
| odds of 1 to 1 | 22.4; 57.6 | 69.4; 87.2 | 74.5; 89.8 | 17 |
| 3 to 1 | 22.3; 57.5 | 69.4; 87.2 | 74.5; 89.8 | 8 |
| **10 to 1** | 22.1; 56.9 | 69.2; 87.2 | 74.1; 89.8 | 1 |
| 100 to 1 | 21.5; 55.1 | 69.2; 86.5 | 72.6; 89.1 | 1 |
| 10 to 1, with no second witness | 22.9; 59.7 | 69.5; 88.6 | 75.5; 90.1 | 12 |
| the same, with the margin of a hinted drag for all | 28.4; 63.1 | 72.4; 89.4 | 76.6; 90.1 | 17 |
| 10 to 1 on the growth of the gaps, beside the allowance | 18.7; 48.3 | 68.8; 85.4 | 74.1; 88.3 | 4 |

So the allowance was the cause, and odds of 10 to 1 win back nearly all that it cost. Twenty changes to the priors moved few figures by a point, so we took the simplest: one chance in eight on any bearing that may echo.
We had expected growth to be the sharper sign. It is the weaker, since an echo grows too.

## What the tests then asked

- A steady gap needs 30 to 1, which costs 0.4 points of cold drags. At 10, two echoes convicted one of test_echoes.py's 150 aircraft.
- Evidence that holds without any three receivers needs no odds. Seven seats and a prior of 1 km had missed an aircraft 100 km out along its bearing from a town.
- Among young clocks, a gap that is not growing and that most hearers lately denied must be three times the offset that they could have been taught. That spared two real cold starts, and cost under 0.3 points in simulated worlds.
- A steady gap that no echo gives needs no odds, as before. We first asked them up to 3 km (deb0f1d6), and missed a 2 km jump that declared an error of 1.1 km. The odds are probably still too short for a drift with a declared error, which we did not measure.

## Fresh seeds

Seeds from 140000, 140200 and 140400 gave d751e578 and deb0f1d6 the same worlds, in turn. Each cell is before; after. The new engine ran further worlds too, which count in the last column.

| world | spoofs | in 5 s, % | in 30 s, % | false incidents, in hours |
| --- | --- | --- | --- | --- |
| `everyday` | 954 | 92.9; 93.0 | 97.6; 97.3 | 0; 0 in 671 |
| coasts | 1,191 | 70.5; 73.1 | 89.7; 89.6 | 0; 0 in 878 |
| `jamming-drag` | 825 | 74.3; **70.9** | 90.9; 90.1 | 0; 0 in 431 |
| `no-clocks-untrained` | 953 | 42.1; 43.5 | 60.1; 60.2 | 0; 0 in 671 |
| `thin-coasts` | 1,174 | 62.5; 63.7 | 82.5; 81.1 | 102 in 2,413; **4 in 4,781** |
| `cheap-clocks` | 843 | 85.5; 83.7 | 95.0; 93.1 | 10 in 1,548; 1 in 4,156 |
| `attack-edges` | 3,460 | 78.2; **74.5** | 90.1; **83.4** | 18 in 2,032; 0 in 4,077 |
| `cold-drags` | 8,617 | 16.8; 15.6 | 55.7; 53.4 | 16 in 1,449; 1 in 4,125 |

All six opened unconfirmed. One, in seed 140401, was still open when its aircraft really was spoofed, and was confirmed by that.

a583061b, which has the last rule above and other changes to the engine, then ran the same cold starts and thin coasts. Cold drags were at 16.0 and 54.6% with no false incident, and thin coasts at 63.7 and 81.2% with 2 in 2,413 hours.
One of those, 200 km out in seed 140205, is new and not traced. On 300 real seeds it had no false incident, and alerted 95.6% of jumps, 58.9% of drags and 86.3% of entering spoofs in 5 s.

## What is still short

- **`attack-edges`** is not won back, and we did not trace why. Our ten tuning worlds lost only one point to the allowance, so it is probably another change, in a few worlds. Seeds 140000 to 140006 lose the most. [It has been traced since](known-echoes.md).
- **Coasts and drags.** Of what we tried, only a smaller margin at 680 m reaches 76% on coasts: 76.6% with the hinted one and no second witness. That convicts drifts that [stop short of the limit](bugs/error-under-680-m.md).
  With the margin, alerting on every candidate whatever its witnesses gives 75.3% on coasts and 94.6% in `everyday`, with 1,180 false incidents. So no table reaches the aims on this evidence. Other frames and Comm-B wind were not built.
- **`clean` with no clocks** was 77.1, 78.1 and 78.3%, and is 77.2, 72.3 and 77.4%. So it falls in some worlds only. Seed 140200 shows it, and is not traced.
- **Processor time** is 17 to 20% over d751e578's in these runs. In one profiled cold start, the offline dispatcher's search for crowds took about three times as long, the survey of sites a tenth more, and the engine the same.
- **Lines.** The odds replaced three rules, but `judging/timing` is no shorter. Most of its other rules are promises, such as that no receiver decides alone, which no odds may outweigh.
