# Dating the copies of feeds that are behind

Overloaded clusters [alerted honest aircraft](bugs/overload-convicts.md) and judged up to a tenth of their messages twice. Intake measures lag from a feed's own fastest frame,
so each feed had its own idea of the time. Three earlier cures had each taught the engine one more way to disbelieve old bytes.

**The ceiling first.** In the staged scenes 98% of copies had a counter. With their lags set from the simulator's truth, and nothing else changed, 82,101 spare verdicts became 2 and seven false alerts none.
So the engine was sound, and only dates were wanted. A counter's offset from true time does not change when the delay does, nor on a redial, so it may be learned a second late.

| where to tie counters | why not, or why |
| --- | --- |
| in intake | Immediate, and recorded. But each of 24 nodes sees a twelfth of the feeds, and thin places share no frame there. Not built. |
| for each aircraft | A lookup for every copy, and one aircraft cannot tell a loop from a slow feed. Not built. |
| by the calibrated clocks | Slow feeds' copies come after their messages close, so those are the very clocks that are not tied. Not built. |
| in the model, from copies of messages that have their times | Chosen. It replays, and tenths of a second are enough. |

## What each step gained

A tenth of `peak` for 190 s from a cold start, seed 11, 631,000 messages. Spare verdicts on bytes that were sent once, and honest aircraft alerted:

| | four groups stall, 8 to 23 s late | four wander from 0 to 9 s, and redial | each steadily 0 to 10 s late |
| --- | --- | --- | --- |
| before | 82,101; 7 | 13,274; 0 | 8,014; 0 |
| a zero from the lower quartile of its messages' times | 338; 1 | 772; 2 | 0; 0 |
| from their median, or earlier by arrivals; no jump along the path; one sending timed | 392; 0 | 897; 0 | 0; 0 |
| redated feeds teach no delays | 489; 1 | 415; 0 | 0; 0 |
| equal bytes within 25 s are one message while slow feeds lead | 7; 0 | 3; 0 | 0; 0 |
| a zero is as sure as it has lately proved, and 0.3 s at best | 7; 1 | 0; 0 | 0; 0 |

- **The lower quartile ran away.** Within 130 s most zeros were 5 to 6 s before the truth: any early date spread, and nothing pulled back. We suspect learned delays, which are still subtracted once a feed has caught up.
  A median spreads no minority's error, and no clock can falsify an arrival. With those two the median zero was at most 0.6 s early.
- The last row took the pairs out of order from 49, 223 and 51 to 28, 48 and 0. Letting a zero rise by only 0.2 s a round had raised them to 585 and 841 in the first two scenes.
- The later false alerts were drifts of 700 m that two clocks saw, one of them unwatched for 27 s. That evidence now waits while slow feeds lead.
  Our first guard yielded to the outvoting crowd, so that one slow feeder could excuse nothing. But slow feeds are a crowd too, and an alert got through. It now yields to steady feeds.

**A real cluster then showed another scene.** All feeds fell behind together, to 92 s. Intake gives a queue up after two minutes, each feed at its own moment, and none had been passed by another, so none had a zero.
A queue of 30 s now earns one. And copies that arrive together are of one message, however far apart their lags date them. With two connections, 6,343 spares became 176 by the first change and 34 by both.

## On a fresh seed

Seed 101, with 66 spoofs and no second looks. The last two patterns had not been tried before. Each cell is before; after.

| delays | spare verdicts | pairs out of order | wrong `after_seq` | `clean` | spoofs alerted |
| --- | --- | --- | --- | --- | --- |
| stalling | 36,790; 9 | 115; 10 | 1,980; 3 | 28; 32% | 50; 43 |
| wandering, with redials | 4,847; 6 | 16; 15 | 1,380; 6 | 40; 41% | 59; 56 |
| steady | 5,953; 12 | 282; 0 | 2,713; 8 | 9; 15% | 47; 45 |
| bursts 1 to 20 s late, two connections, drops | 29,584; 5 | 53; 1 | 1,771; 0 | 19; 23% | 50; 48 |
| catching up from 5 to 40 s | 1,253; 0 | 17; 0 | 189; 0 | 41; 42% | 60; 60 |

The fourth gave the alert that got through, so it is no longer fresh for that. With no counters at all (seed 102, half the size), the first three went from 8,057, 2,367 and 1,387 spares to 204, 177 and 218.

## What it costs

- Under such delays, 5% fewer spoofs are alerted. A message that is known to be old gathers copies for only 0.5 s and teaches no clocks, which we take to be the cause. Keeping it open longer was not tried.
- Nearly every late verdict's `after_seq` is then null, though 99% of them would have been right.
- Repeated bytes get far fewer spare verdicts, but more of their sendings are merged: about 5%, against 4%.
- These feeds' copies now count as backlogs, so they earn second looks. One run with looks took 112 s against 35, on a busy machine.
- With prompt feeds, little. On seeds 1000 and 1001, `everyday` alerted 74% of 637 jumps within 2 s, against 75%, and as many in the end. The three `coasts` lost one spoof
  from each of the thinnest one's two tables. Neither had a false incident.
- `benchmarks/scorer.py peak` gave 777 ns a reception in the engine, against 855. That is one run each on busy cores, so the cost is lost in the noise.

These runs came from a throwaway script. `python -m benchmarks.late_feeds 1 3` stages like delays in a smaller sky.
