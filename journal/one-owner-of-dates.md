# One owner of dates

**The problem.** An arrival proves only "sent no later than this", but a lag of 0 meant both prompt and unknown. Zeros were learned only for feeds that had misbehaved, from dates
that the engine had given, and they lapsed. So each redial or step made old copies look fresh, and each cure fitted one scene.

**The design.** Scorers send the calibrator raw copies of some messages, picked by their bytes. It ties counters by those (`radios/ties.py`) and levels each group by first arrivals
(`radios/zeros.py`). No date of the engine's enters. Intake's floors stay, for the first seconds and for feeds that share nothing.

**The test.** `python -m benchmarks.mixed_faults FIRST LAST` draws lags, redials, second paths, steps, loops, cuts and failovers together. Seeds 1 to 40, on which it was developed, have 371,399 messages:

| | short of a verdict | judged twice | spare repeats | out of order | wrong `after_seq` | over 1 s out | late | clean | aircraft alerted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 194 | 143 | 455 | 16 | 29 | 1,678 | 34,291 | 148,150 | 373 |
| after | 28 | 69 | 99 | 9 | 14 | 797 | 32,589 | 147,655 | 376 |

Neither alerted an honest aircraft.

**Cost.** Each sampled copy takes 48 bytes more on the bus, up to 4 MB a second from a shard.

## What failed

- **Dating every undated backlog by its zero.** A counter that had stepped during the stall gave 4,879 spare verdicts in one world. A misdated copy took a `seq`, and then vouched for the next.
- **Setting every delay from its zero.** Healthy worlds lost 1% of their `clean` verdicts. A zero now only corrects a delay that is wrong.
- **Believing one feed's lag about who is behind.** Two radios under one UUID, 2 s apart, put 30 of 60 feeds behind. It now takes an arrival, a zero or two lags.
- **Taking each shard's copies as they come.** A counter then seems to go back for every shard. They are sorted once a round.
