# One owner of dates

**The problem.** An arrival proves only "sent no later than this", but a lag of 0 meant both prompt and unknown. Zeros were learned only for feeds that had misbehaved, from dates
that the engine had given, and they lapsed. So each redial or step made old copies look fresh, and each cure fitted one scene.

**The design.** Scorers send the calibrator raw copies of some messages, picked by their bytes. It ties counters by those (`radios/ties.py`) and levels each group by first arrivals
(`radios/zeros.py`). No date of the engine's enters. Intake's floors stay, for the first seconds and for feeds that share nothing.

**The test.** `python -m benchmarks.mixed_faults FIRST LAST` draws lags, redials, second paths, steps, loops, cuts and failovers together. It was developed on seeds 1 to 40 and 201 to 224.
Seeds 301 to 330 were fresh, and have 274,481 messages:

| | short of a verdict | judged twice | spare repeats | out of order | wrong `after_seq` | over 1 s out | honest and outvoted | late | clean | aircraft alerted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 97 | 45 | 75 | 17 | 28 | 614 | 62 | 18,262 | 118,698 | 188 |
| after | 5 | 33 | 64 | 1 | 8 | 142 | 14 | 17,011 | 118,085 | 197 |

Neither alerted an honest aircraft. Some seeds got worse: 324 went from 4 judged twice to 15, and from no wrong `after_seq` to 7; 308 from none judged twice to 6; and 312 lost 15% of its `clean` verdicts.
Most of what is left comes with counters that step in a queue, or with feeds that have none. Not built: keeping every message's hearers, so that counting alone decides what is a repeat.

**Cost.** Each sampled copy takes 48 bytes more on the bus, up to 4 MB a second from a shard.

## What failed

- **Dating every undated backlog by its zero.** A counter that had stepped during the stall gave 4,879 spare verdicts in one world. A misdated copy took a `seq`, and then vouched for the next.
- **Setting every delay from its zero.** Healthy worlds lost 1% of their `clean` verdicts. A zero now only corrects a delay that is wrong.
- **Believing one feed's lag about who is behind.** Two radios under one UUID, 2 s apart, put 30 of 60 feeds behind. It now takes an arrival, a zero or two lags.
- **Taking each shard's copies as they come.** A counter then seems to go back for every shard. They are sorted once a round.
- **Bounding zeros by any copy's arrival.** After a failover nothing remembered which aircraft looped. We take it that an earlier lap's arrival then served for a later one's counters:
  seed 209 dated the whole crowd 7 s early, and 1,839 verdicts with it. Now only the two tied copies' own arrivals count, and it misdates none.
- **Taking every published delay for a learned one at a failover.** A counterless feed that had been behind kept that delay once it was prompt, and a cluster dated 151 of 44,677 messages up to 7 s early.
- **Letting a zero set a delay below the fastest feed's.** In sparse traffic a zero drifts late, and gave one feed a delay of down to -0.15 s. Each round then raised all delays to make up for it,
  and the zero lowered that one again. Prompt feeds reached 0.48 s, and 7 of 1,439 real LocaRDS messages lost copies or were late, as the importer's test showed.
  A corrected delay is now at least `FASTEST_S` (`tests/core/learning/radios/test_delays.py`).
