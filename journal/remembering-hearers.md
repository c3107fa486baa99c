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
