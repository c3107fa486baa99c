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

## What failed

- **Refusing every stranger.** It silenced a replay, a lap that only new hearers bring, and a frozen aircraft after an outage. Hence `returning.is_expected`.
- **Refusing slow strangers on loops.** In seed 323 it saved 4 second verdicts, and merged 44 true sendings.
- **Believing history's times about room.** A misdated neighbour kept out a lap that four counters showed. One counter is doubted, and two are believed.
- **Counting every lap.** A counted lap does not extend the span of recurrence, so a backlog's laps were then dropped. A prompt lap is left to its time.
