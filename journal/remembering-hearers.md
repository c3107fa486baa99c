# Remembering hearers

**The problem.** History keeps a closed message's bytes and time, but not who heard it. So times decided whether old bytes were a repeat, and a wrong time gave a second verdict, or none.
The [first 30 mixed worlds](one-owner-of-dates.md) had flattered us: with 40 more, 33 judged twice became 223.

**The design** (`identity/hearers.py`). Each aircraft keeps its last 48 closed messages: a bit for each hearer, and the first one's counter. That costs 1.5 kB an aircraft.
A stranger's copy shows no repeat, and the first hearer's further counter does. Where dozens hear a message the bits fill up, and the older rules decide, so those could not be deleted.
Every hearer's counter for ten minutes would take gigabytes at peak, and was not built.

Each row is against the one before, on seeds 301 to 370. The rules were made on them.

| change | short | twice | spare repeats | out of order | wrong `after_seq` |
| --- | --- | --- | --- | --- | --- |
| only [steps seen by intake's floor](bugs/stepped-counters-misdate-everyone.md) | 8 | 223 | 177 | 132 | 24 |
| a zero adds no more lag than its feed had; a step needs two equal errors | 8 | 223 | 137 | 132 | 25 |
| strangers show no repeat; [slow feeds give no level](bugs/slow-feeds-level-themselves.md) | 6 | 33 | 61 | 11 | 5 |
| the same for hovering aircraft; no sending where there is no room; busy receivers are sampled | 7 | 8 | 25 | 7 | 7 |

The first hearer's counter then took the short ones of 141 worlds from 22 to 4.

## On 200 fresh seeds

Seeds 1001 to 1200 have 1,850,070 messages. In a fifth, half or all of the counters step back alike, and those give most of the first row. "Unshown" is bytes with fewer verdicts than one connection shows.

| | short | twice | spare repeats | out of order | wrong `after_seq` | over 1 s out | outvoted | honest aircraft alerted | all alerted | clean | unshown |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3d3b9b78 | 34 | 1,826 | 1,260 | 166 | 208 | 51,324 | 776 | 14 | 1,309 | 763,171 | 1,757 |
| after | 11 | 64 | 180 | 24 | 24 | 6,099 | 622 | 2 | 1,301 | 779,607 | 2,328 |

- Unshown repeats rose by a third, which is untraced. On earlier seeds nearly all were loops on slow feeds with no counters.
- Seed 1056 has 3,284 of the misdated and both false alerts. No feed is prompt there, and every counter steps back. It is untraced.
- In the 24 worlds where most feeders have counters, redial, and stall, swing or slip, 115 of 204,390 verdicts are over 5 s out.
- Not run: `everyday` and `coast` against 2335af33, a starved cluster, and the cost at peak.

## What failed

- **Refusing every stranger.** It silenced a replay, a lap that only new hearers bring, and a frozen aircraft after an outage. Hence `returning.is_expected`.
- **Refusing slow strangers on loops.** In seed 323 it saved 4 second verdicts, and merged 44 true sendings.
- **Believing history's times about room.** A misdated neighbour kept out a lap that four counters showed. One counter is doubted, and two are believed.
- **Counting every lap.** A counted lap does not extend the span of recurrence, so a backlog's laps were then dropped. A prompt lap is left to its time.

## Counting every hearer

**The rise, traced.** A stranger's copy was dropped without being counted, and a bit could not say which connection or counter had brought the first lap.
So each hearer's count was one or more too low, and with no counters nothing made up for it.

**The design.** A closed message now keeps eight exact *marks*: a receiver, and its counter or else its connection. They are handed to the register when the bytes get one.
That replaced the bits and the first hearer's counter. A sending that only a time suggests is then tested against the aircraft's other messages (`returning.was_elsewhere`),
which replaced the rule for queued counters.

Each row is against the one before, on the 59 of those seeds that had faults (548,359 messages). The rules were chosen on them.
"Merged" is sendings with no verdict of their own, and "over" is verdicts beyond the sendings. Most of both are lawful.

| change | short | twice | spare repeats | unshown | merged | over |
| --- | --- | --- | --- | --- | --- | --- |
| 63459941 | 12 | 64 | 180 | 2,329 | 6,981 | 3,831 |
| six marks for 80 messages | 6 | 55 | 168 | 169 | 3,333 | 4,398 |
| other messages refute a counter's time | 8 | 47 | 35 | 171 | 3,340 | 4,010 |
| marks last ten minutes once bytes return; a crowd refutes a proven time; [rough times outvote nothing](bugs/honest-message-outvoted.md); a fault in the worlds' truth is mended | 2 | 35 | 35 | 30 | 3,160 | 3,992 |
| they refute times with no counter too | 2 | 23 | 35 | 46 | 4,007 | 462 |
| a counted lap begins a span of recurrence | 2 | 35 | 35 | 22 | 3,086 | 610 |
| a slow feed may end a loop's silence | 2 | 33 | 35 | 17 | 2,605 | 1,250 |

The last two trade spare verdicts for fewer silences. The truth's fault was that bytes sent twice were given two places on a loop, though their frames got one.
Marking receivers that are set aside, and eight for 72 messages, then took the last short ones. On all 200 seeds, which are no longer fresh:

| | short | twice | spare repeats | unshown | no verdict in 2 s | outvoted | late | alerted | clean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6ec37f57 | 11 | 56 | 142 | 2,305 | 9,165 | 572 | 159,205 | 1,302 | 780,886 |
| after | 0 | 43 | 28 | 3 | 4,106 | 105 | 163,521 | 1,301 | 780,732 |
| edd3d1d6, with two mends and others' changes | 0 | 48 | 25 | 3 | 3,990 | 167 | 162,134 | 1,314 | 781,266 |
| with [replays spared](bugs/replayed-frames-unjudged.md) | 0 | 57 | 28 | 4 | 3,850 | 166 | 162,014 | 1,310 | 781,625 |
| the same code on fresh seeds, 3001 to 3200 (1,859,357 messages) | 0 | 37 | 88 | 1 | 4,731 | 298 | 169,883 | 1,480 | 810,426 |

So no fewer are judged twice than before. Verdicts beyond the sendings, which are mostly lawful ones with no counter, rose from 3,162 to 4,618.

**A mistake.** At first a time with no counter was also refuted by another message within 0.3 s. That took a wobbling world from 7 copies with no verdict in 2 s to 17, so only places now refute such a time.

**Cost.** An aircraft's row grew by 4.2 kB, in memory and in checkpoints: about 75 MB at peak, by arithmetic. Each false address of a flood costs that too.

**Not built.** Pure counting, with no times at all, would meet the promise for counters exactly. But a frozen aircraft would go silent when its best hearer lost it, until another's count had caught up.
Refusing counters that give no lag saved one spare verdict, and was dropped.
