# Looks that end, in bounded memory

## The problem

In a whole `world` at 866435e2, three looks began in 23 minutes and none ended. The learner held a core and 10 GiB throughout, and `status` and the alert streams showed nothing of it.
An earlier run's look at 857 aircraft took 490 s. And 600 spoofs in one backlog were [alerted at four a second](bugs/second-look-trickles.md).

The learners' logs and profiles gave four causes.

| cause | how we knew |
| --- | --- |
| A look brought 24 other aircraft for each of ten hearers, and then *their* hearers too. | 170 aircraft with 0.44 million receptions of their own had 45 million judged, in four readings. |
| The 18 reception logs were read abreast by their shares of entries. Each held the archived segment that it was in, whole and with its verdicts spelled out, and two were cached. | 59% of the learner's time was in decoding segments, during a look at 21 aircraft. That logs drifted apart, and opened segments again, is inferred from the code. |
| One look began 554 s before the load did. | One counter that steps back dates its copies early, and any earlier late copy of another receiver counted as overlapping them. A staged test shows that. We did not trace that run's receiver. |
| Each suspect was proved alone, twice, and each finding waited for a tick. | The test's profile. |

## The design

**A look's network is its aircraft's hearers, and nobody else.** One reading takes only those aircraft, from only their shards, and picks up to 16 hearers of each. A second takes all that those heard, which is what calibrates them.
No teachers are chosen, and no receiver is spare.

**Memory is bounded by reacting, since nothing tells the sizes beforehand.** A party of over 3 million copies is halved along its longest side, and if all the parties pass 0.8 GiB compressed, the last wait for another reading.
The archive is read a segment at a time for all logs, is filtered by receiver as it is decoded, and spells out no verdicts for this.

**A case is shared.** Up to 100 suspects with up to 200 hearers are proved in one engine, and each shard gets its part of them in one report, which also strikes them off.
Aircraft share no state, so each still replays alone from that case. One whose incident the issued verdicts would have closed is dropped from the engine by a snapshot and a restore.

**Learners share by region, but only over 500 aircraft.** The regions are dealt already, so this needed no new agreement, and two that take the same look do no harm.
We first shared every look. But each sharer reads the whole record, so three learners would have read it three times for a handful of aircraft.

**Fewer are owed.**

- A late copy from a time that its receiver's uptimes already cover is a second copy. That needs no counter, and holds for any age, where the engine's memory of receptions lasts a minute.
- The span is where two receivers were both late. The aircraft keeps the two earliest and the two latest times, of different receivers.
- An aircraft that fewer than three heard is struck off after the first reading.

**An owed look shows.** The shard's own ticks name the places where one is 45 s overdue, so streams say `stalled` even if no learner runs. The learner's alarm does not fail `status`, since the cluster has lost none of its margin.
The two limits of a day, on a backlog's age and on a look's wait, became one of two days from the sending. What passes it is an alarm for a day.

## Options that we did not take

| option | why not |
| --- | --- |
| Look only where the claims leap. | It would cost only the aircraft's own copies, and miss a drag that goes out and back smoothly. |
| Choose the company from a sample of entries, and read once. | A stalled feed's whole backlog can be in one entry, so a sample misses just the receivers that matter. |
| Choose it from the sites or from the verdicts' positions, and read once. | A spoofed claim is not where its hearers are, and the neighbourhoods of 857 scattered aircraft are most of the network. |
| Owe nothing in a cluster's first seconds. | Such a look can find a gross spoof that no verdict could. A span that only second copies or one feed make late cannot. |
| Leave out the look's surveys of sites and offsets. | They are 23% of it, but they are also what withdraws a wrong site's proof. |
| A third word in the alert stream, such as `looking`. | The manual of 0.6 says that there are two. `stalled` costs a few useless moves between gateways, which the client spaces out. |

## Measured

These are looks of 180 s in a fifth of `world`: 114 million receptions of 12,000 receivers, held in memory as log entries. `benchmarks/look_cost.py` stages the same, and we ran an earlier form of it on seed 4242. On seed 5151 it took 28 s for 40 aircraft, and also found 74 of 74.
The machine was busy, so the counts are surer than the times. The row of 40 is three runs each, in turn, and the others are one.

| aircraft | their receptions, millions | judged, millions: before; after | readings | processor seconds | peak, GiB |
| --- | --- | --- | --- | --- | --- |
| 2, thinly heard | 0.01 | 1.3; 0.2 | 2; 2 | 23; 11 | 0.5; 0.15 |
| 40 | 0.11 | 18.3; 3.9 | 2; 2 | 102, 93, 96; 26, 29, 24 | 1.7; 0.6 |
| 170 | 0.44 | 45.3; 12.2 | 4; 2 | 236; 63 | 2.2; 1.1 |
| 77 spoofed, of which both found the 74 that were alerted live | 0.38 | 44.4; 13.7 | 3; 2 | 254; 63 | 2.3; 1.4 |

| change | gain by itself |
| --- | --- |
| Only the hearers are in the network, with 32 of each aircraft | At 170 aircraft, 45.3 million judged became 20.5. |
| 16 hearers, for 32 | 20.5 became 12.2, and the same 74 were found. |
| Shared cases | 74 cases of 9.3 MB in all became 10 of 1.4 MB, though these aircraft are scattered. 600 neighbours are all alerted within a minute, for 260. |
| The first reading decodes only the aircraft's shards | Not timed apart. Both readings for 2 aircraft took 7.9 s, for 9.2. |
| A segment at a time; the rules on what is owed | Counted in tests, and not timed. A fiftieth of `world` owed no look in a cold start and a cut of 90 s. |

Detection is as it was. This is `benchmarks/second_look.py` under stalls, with no false incident in any row, and one second incident in the last, before and after.

| seeds | options | spoofs | alerted: before; after | processor seconds |
| --- | --- | --- | --- | --- |
| 91000, 91001 | `receivers=100 aircraft=400` | 355 | 353; 353 | 40; 31 |
| 92000, 92001 | `receivers=600 aircraft=300` | 344 | 341; 341 | 116; 96 |
| | `receivers=100 aircraft=400 clocks=useless --km 5 20 200` | 368 | 284; 284 | 159; 77 |
| | `receivers=150 aircraft=400 copies=5` | 363 | 351; 351 | 71; 55 |

### At full size

These are two runs of the whole `world` with a cut of ten minutes, on other hosts and seeds. So they show only large changes.

| the three learners | 866435e2 | 57543dea |
| --- | --- | --- |
| cores: steady; in the cut; in the repair | 1.24; 1.82; 1.16 | 0.48; 0.44; 0.82 |
| GiB | 3.8; 10.2; 9.2 | 1.8; 2.1; 2.6 |
| aircraft in the cold start's looks | 441 | 3, twice |
| looks that ended | none of 3 | 5 of 6 |

## What stands in the way

**A look from the archive takes minutes at full size, even for one aircraft.** The cold start's two took 19 and 29 s. Three later ones, at one aircraft each, took 136 to 203 s, and so were overdue.
The last, at 140 aircraft, had not ended when the run did. Segments are fetched and decoded one after another, and we did not measure how much of that is waiting.
One of the three was for a time before the load began, so something still dates two receivers' copies too early. Two ids of one radio would, but we did not trace it.

**A look still judges about 30 times its own aircraft's receptions,** if they are scattered, since each hearer hears some twenty others. It takes about 3 µs for each of those: a third in the engine, nearly half in the calibrator, and the rest in packing and sorting.
Thinning the others' messages would spare only the engine's part.

**It still reads its span's whole record, once and a share.** Logs and archive are split by aircraft and by ingest node, and not by place. That is 45 ns a reception from a log, and at full size 7 GB for 185 s. An archive with an index by receiver would cure it.

A receiver's uptimes are remembered only since their last break, so second copies from before a break still count as late.

A look at low priority is slow on a full machine. On three cores that a twentieth of `world` filled, one at 215 aircraft had not ended after 85 s, with a quarter of a core. The alarm showed that.

`score` reaches back over only 20 million receptions, and does not say when a span was older.

A spoof that a backlog hid in part was still cut short, until [corrections](correcting-incidents.md) came.

## The learner and the calibrators otherwise

With no look, a learner of `world` took 0.2 cores and a calibrator 0.3. In the calibrators' profile the largest part is the coverage map, at 8%, and nothing else passes 6%. We changed nothing there.

Tests: tests/core/engine/test_look_cost.py, test_look_parties.py and test_looks_owed.py; tests/live/scoring/test_second_looks.py; tests/history/archive/test_by_receiver.py; and tests/live/gateway/test_overdue_looks.py.
