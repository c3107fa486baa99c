# Stamps that are behind

**The problem.** Everything took an arrival as proof that a message had been sent by then. A virtual machine whose clocks stood still [breaks that for up to 2 s](bugs/paused-guest-misdates.md), or for as long as it is cut off.

**The check.** `python -m benchmarks.wrong_stamps FIRST LAST` runs intake, the engine and learning on three nodes. One or two of them are behind, or ahead, by 0.4 to 30 s, and some are cut off meanwhile.
Each sky runs again with the same freeze and right stamps, and that run broke no promise. Stamps that are ahead pass for a queue, and never did.

**The design** has three parts, each where the knowledge is.

- **The scorer** (core/engine/restamping.py). If most receivers of one sweep have copies that their zeros put later than the stamp, the sweep gets that later time, but never one past the scorer's clock. A later arrival is always a true bound, so this is safe, and late zeros cannot hide behind it.
- **Learning** (radios/zeros.py). A level that has held falls by over 0.3 s only once arrivals have shown that afresh for 10 s, and is doubted meanwhile. This covers whatever the scorer misses.
- **The node** (`Intake.clock_stepped`). When its clock steps, floors go back to where they were 5 to 10 s before.

These are seeds 1 to 32, which shaped the design. They have 296,708 messages.

| | ticks with fallen zeros | spare verdicts | over 1 s early | false `sent` | `sent` | track points |
| --- | --- | --- | --- | --- | --- | --- |
| right stamps | 0 | 0 | 0 | 0 | 287,093 | 19,217 |
| before | 9,367 | 1,167 | 6,949 | 4,744 | 247,974 | 18,351 |
| sweeps dated by the counters that intake trusted | 504 | 1,141 | 1,949 | 0 | 270,988 | 19,106 |
| by any counter, and a slow fall | 0 | 83 | 139 | 0 | 275,423 | 19,144 |
| and floors that were lately adopted rise by the step | 0 | 82 | 139 | 0 | 276,402 | 19,136 |
| or else floors go back to a copy | 0 | 82 | 139 | 0 | 286,114 | 19,151 |

The final design was then run on fresh seeds, 1001 to 1090, which have 829,494 messages.

| | ticks with fallen zeros | spare verdicts | over 1 s early | false `sent` | `sent` | track points | alerted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| right stamps | 0 | 0 | 0 | 0 | 808,391 | 37,181 | 733 |
| wrong stamps | 0 | 33 | 49 | 0 | 785,414 | 37,139 | 734 |

Those breaches are in 8 worlds, 6 of which have feeds with no counter. We did not read them. The eight that lost most `sent` times were all cut off while under 3 s behind. On 50 fresh worlds of `mixed_faults` (700001 to 700050), the change to learning moved no figure, `clean` and alerts included.

## What failed

- **Only trusted counters.** Intake takes a leap of over 2.5 s for a spool, and withholds its flag from just the copies that matter.
- **Raising only floors that were adopted.** A fall of about a second slides the floor, and adopts nothing. Four feeds with false lag then kept all zeros doubted for 30 s.
- **The slow fall alone.** When the stamps came right again, their counters seemed to have gone back. That belied the vote, and all zeros were void for a minute. A sample from before its zero allows now shows no step.
- **The shard's watermark as the limit.** On real processes 14 messages still had two verdicts, and all zeros were doubted for 10 s. The watermark lags the clock by more than we had allowed.
- **Voting inside the engine.** It passed every test, and was wrong: the vote takes in all aircraft, so one aircraft would no longer replay alone. It also had no memory, and 7 messages on real processes still had two verdicts. Second copies are recorded apart from their sweep, and those had no counter. The tick now saves what was mended.
- **Any majority, however small, and lags too.** Five tests of mixed faults failed, with up to 144 times after their first arrivals. A lone counter that had leapt in a held-up log won its vote, and so did late zeros in a queue. A vote now needs a copy that came before it was sent, a stamp that is 0.4 s old, and a lead of two unless it makes the log prompt. Those worlds run with no scorer, so they no longer try the vote. We reran them once with it.

## Not built

| option | why not |
| --- | --- |
| Stamp no earlier than the peers' reports | They come once a second, by a connection that waits to resend just as the feeders' do. It would shorten the 2 s, and not end them. |
| Let a node set its clock by its feeders' counters | A queue that clears looks the same, and the log's time cannot go back. |
| A level falls only on two nodes' arrivals | A hub's whole region may feed one node, and two guests may share a host. |
| Mend each copy by its own zero | A counter that leaps while its log is held up would be dated late, and feeds with no counter would get nothing. |

**The cost.** If a delay that all feeds always had ends, times are `arrived` for 20 s. While a shard is behind, it can take such a fall for wrong stamps.
