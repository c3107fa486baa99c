# Where the transmitter is, and what a report is made from

**Problem.** The middle of the struck aircraft was given as the source. It was 46 to 91 km out, with no uncertainty, since it leans towards traffic and coverage.

**Use the spared aircraft too.** They show where the edge is, and where there are none the edge is unknown. Each place on a grid is weighed over about 4,000 transmitters. Counting aircraft by ring and sector
makes that one matrix product, and it takes 0.4 to 0.6 s.

The simulator strikes a perfect disc, which would flatter any such fit. So `benchmarks/sources.py` draws worlds by other rules. These are 60 of each on seed 1: the share inside the 95% region, and its median radius in km.

| fit | plain | hills | coast | beam | coast and beam |
| --- | --- | --- | --- | --- | --- |
| discs; every aircraft independent | 80%; 38 | 68%; 41 | 83%; 100 | 8%; 44 | 48%; 119 |
| discs; 100 aircraft's worth; 5% added | 98%; 65 | 82%; 62 | 98%; 132 | 13%; 65 | 55%; 160 |
| beams too; independent | 87%; 89 | 88%; 100 | 95%; 168 | 65%; 111 | 82%; 192 |
| beams too; 100; 5% | 100%; 94 | 97%; 116 | 100%; 196 | 72%; 117 | 83%; 208 |
| **beams too; 25; 10%** | 100%; 145 | 100%; 147 | 100%; 239 | 93%; 148 | 93%; 238 |

The tight regions are wrong too often. We took the widest, since people may be sent to search it. The best guess hardly differs between rows.

**It did not hold for beams.** On a fresh seed only 78% of those were inside. We hoped to widen the region only where the aircraft suggest a beam, but they do not: the odds for one were
0.3 to 0.8 in nine tenths of beamed worlds, and 0.15 to 0.8 in plain ones. A beam's footprint is nearly a disc, with the transmitter at its edge. So the region now holds 95% under each of the two
assumptions, and is a third to a half wider. The report also gives the narrower one, for a transmitter that is known to radiate all round.

**Through the engine** (`--simulated 7301 7302`), six mixed events were put 9 to 29 km out, inside radii of 106 to 122 km. Their middles were 6 to 78 km out, and better in one.
The reports listed all 663 of the events' aircraft, and placed 600 to within 5 s of their end.

**Flights.** Three places could give each flight's ends. Only the last was built.

| from | against it |
| --- | --- |
| the archive's tracks, when asked | One click would scan every shard for the event's length, and a retention would end old reports. |
| the dispatcher's state | Every checkpoint would grow with the event. |
| **accounts in the alert log, which readers add up** | A flight that goes on is up to a minute old. |

Adding takes the earliest and the latest, so a successor needs no state, and merged events need no care. Following 1,000 affected aircraft and counting 30,000 others by cell took 0.03 of a core.

**The map of interference** counts passes through a cell, and not distinct aircraft, so that minutes add up to hours and days. It has a ledger of its own because the alert log is never trimmed.
A worldwide day of 14 million passes took 4.1 s from storage in memory, and 0.25 s the next time.

## Heights

The fit above saw no heights, and its regions were about as wide as the area that was struck. But a low aircraft that is struck must be near the transmitter, and a low one that is spared says little.
Heights would have multiplied the table of rings and sectors. So the grid gave way to a population of 500 transmitters of 16 numbers each, which is bred by sequential Monte Carlo, once all round and once beamed. It takes 0.3 to 1.2 s, on a thread.

These were used to choose. The first three columns are `inland` and `coast` events of `benchmarks/interference.py`, whose physics the fit does not share. The others are 20 worlds each of `benchmarks/sources.py`.
Each cell has the median error, the share inside the region, and its median radius, in km.

| fit | all round, of 74 | on a coast, of 13 | beamed, of 16 | plain | hills | beam |
| --- | --- | --- | --- | --- | --- | --- |
| the grid | 58; 100%; 330 | 99; 100%; 332 | 136; 94%; 300 | 24; 100%; 245 | 32; 100%; 250 | 110; 100%; 234 |
| heights, with one region over both kinds | 49; 89%; 91 | 70; 85%; 113 | 114; 88%; 172 | 32; 100%; 81 | 54; 100%; 143 | 74; 80%; 144 |
| a region that holds for either kind; hills that vary with bearing; more of the near spared aircraft | 52; 96%; 125 | 69; 100%; 171 | 123; 88%; 264 | 17; 100%; 130 | 31; 100%; 170 | 77; 100%; 180 |
| **one transmitter in ten sees low aircraft too** | 54; 96%; 136 | 68; 100%; 177 | 124; 94%; 254 | 17; 100%; 134 | 29; 100%; 172 | 85; 100%; 188 |

**Wrong guess.** We took the horizon for certain. A sharp disc with no heights was then explained as a horizon, and put 159 km out in a radius of 81. Lifting the horizon without limit cured that, and widened the median region from 125 to 194 km.

The aim was 30 km in a radius of 100 for an all-round source. It is met in the plain worlds for the error, and not in the simulator's, where receivers differ by 4 dB and many sources stand at the edge of coverage.
That fit saw one moment.

## Flights

Each flight has a receiver that bears some level. So one that was spared never met more on its whole way, and one that was struck first met more just there. The dispatcher now counts the traffic round an event every 30 s while its source is on.
A flight gives up to three places where it was spared, and one where it was struck. The event is fitted again whenever its age has doubled, and once more when it stops. A report reads the event's own circle, so a gateway fits nothing, and edition 3 saves no footprint.

These were used to choose: 51 `inland` and 13 `coast` all-round sources and 18 beamed ones, each on for two to ten minutes. Each cell has the median error, the median radius and the share inside it.

| fit | inland | coast | beamed | seconds |
| --- | --- | --- | --- | --- |
| flights; one region over both kinds, by their odds | 47; 93; 92% | 55; 87; 85% | 14 of 18 inside | 0.43 |
| and the airframe's belly, and unknown refraction | 46; 90; 92% | 54; 92; 92% | 15 of 18 | 0.56 |
| the same, with 250 aircraft's worth in place of 60 | 43; 78; 92% | 43; 81; 100% | 14 of 18 | 1.08 |
| a narrower prior on the edge, with 150 aircraft's worth | 45; 81; 94% | 47; 85; 100% | 98; 157; 89% | |
| the same with 60, and **a beam at least one in four for the region** | 45; 106; 96% | 51; 124; 100% | 92; 155; 83% | |
| the same, with a region that holds if it is surely beamed | 45; 121; 96% | 51; 139; 100% | 92; 172; 83% | |

**Beams now show, a little.** The log of the odds for one is 0.3 at the median where there is one, and −1.8 where there is none. That was not enough to trust. A sharp beam in a test got odds of 1 in 20, and was put 160 km out in a radius of 61. So the flights may make a beam likelier for the region, and never less likely.

**Wrong guess.** We expected crossings to halve the error at once. In ten minutes an aircraft flies only 140 km, and most victims are those of the first stroke. The error of a strong source then comes from hills that lower its horizon on one side, which looks just like a transmitter further the other way. Half an hour of traffic helps: four all-round sources inland were put 13 to 32 km out.

**On fresh worlds** [the manual's figures](../docs/reports.md#the-source) meet the aim of 30 and 50 km, in radii of 100 and 200, after half an hour. Within ten minutes they miss it inland: 38 km in 107, where the last fit had 44 in 150 on other seeds.

**What it cost.** `benchmarks/sources.py --seed 7302 --trials 60` gives the fit only one moment. Its regions are smaller and still hold 98% or more, but four of its six errors are 3 to 6 km larger. We did not find which change did that.

| median error; radius | plain | few | hills | coast | beam | coast and beam |
| --- | --- | --- | --- | --- | --- | --- |
| before | 12; 124 | 41; 255 | 27; 188 | 28; 180 | 84; 181 | 69; 228 |
| now | 15; 114 | 45; 207 | 33; 141 | 33; 140 | 78; 160 | 70; 191 |

**Not tried.** Where flights regain their fix, and the step from degraded to lost.

## As of 0.6

These are medians from the worlds of `benchmarks/interference.py`, from seed 2000 on, whose physics the estimate does not share. No real jammer has been tried.

| source | count | out by | radius | inside it |
| --- | --- | --- | --- | --- |
| all round, after half an hour | 15 | 22 km | 65 km | 14 |
| the same, on a coast | 7 | 33 km | 62 km | 7 |
| all round, within ten minutes | 73 | 38 km | 107 km | 71 |
| the same, on a coast | 31 | 44 km | 135 km | 31 |
| beamed, within ten minutes | 11 | 66 km | 142 km | 11 |
| the same, on a coast | 9 | 93 km | 150 km | 9 |
