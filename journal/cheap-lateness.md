# Making lateness cheap

The rule: live work first, backlogs on all that is left, and no move without a better place to go. Its parts are
[clients that stay](bugs/late-clients-fall-further-behind.md), [a backlog's pace](bugs/slow-drain.md) and [a cheaper encoder](encoding-verdicts.md).

## Tracing slow verdicts

| option | verdict |
| --- | --- |
| Time each role's steps. | That shows a slow step, but not which one made a verdict slow. Kept only for gateways, where all of a tick's verdicts travel together. |
| Carry times with each reception. | Not built. It changes stored formats, and the verdicts that are on time pay for it. |
| **The writer keeps the last few seconds' entries, and looks a slow verdict's first copy up by its id.** | Kept. A tick with no slow verdict only compares a column. |

Under overload every verdict is slow, and Prometheus's own histogram takes one value a call. So a small collector takes whole columns.
The first run logged a slow verdict every 10 s with no fault, always of a feed that was 2 to 11 s behind. Those are still counted, but no longer logged.

## On a cluster

`python -m benchmarks.lateness --share 0.33`: the peak's 4,000 receivers and a third of its aircraft, with the load and the clients, on four cores of a busy host.
Each figure is one run. "Before" is just before 884b650c. "The pace" adds the backlog's pace, staying clients and tracing to that. "After" is just before 1043b740, so it also has
the encoder and unrelated changes to the engine. Runs marked * shared the cores with tests or another cluster. Times are seconds after the repair. No run had a wrong answer or a false incident.

| two connections, a machine frozen for 15 s | before*, seed 1 | the pace*, seed 1 | before, seed 2 | after, seed 2 | aim |
| --- | --- | --- | --- | --- | --- |
| longest wait | 6.1 | 3.7 | 3.5 | 3.7 | 4 |
| `partial` until | 12.8 | 4.7 | 8.9 | 6.5 | 5 |

Seed 3 gave 3.6 and 6.3 after. I took the first pair for a gain in the longest wait. The second shows that it was noise. Of `partial`, 2.8 s is the time allowed for judging the backlog's end. The old rate was fixed, so the gain
should be larger at the whole peak, which was not run.

| storage down for 60 s, seed 1 | before* | the pace* | the pace, live traffic first* | after | aim |
| --- | --- | --- | --- | --- | --- |
| over 1% of messages waited 5 s until | 35 | 42 | 43 | 19 | 5 |
| spoofs begun 5 to 20 s after, alerted in 5 s | 0 of 3 | 0 of 3 | 7 of 14 | 0 of 3 | as usual |
| the outage's messages that were `clean` | 83% | 85% | 0.1% | 85% | |
| all spoofs, alerted by the run's end | 69 of 81 | 70 of 81 | 76 of 105 | 72 of 81 | |

**That aim is missed.** The outage's first verdicts come 8 to 10 s after storage starts, whatever the order. Scorers then go through it at five times the clock's speed. Gateways had added a median of up to 11 s
to that, and now add 1 s.

Live traffic first was `IN_ORDER_S = 20` in the recorder, in a run that was 25 s longer. New messages were judged from 10 s on. But the late verdicts took 40 s to work off, against about 20 s in order, and meanwhile the slowest live ones still took over 5 s.
The second look at the outage began only at 68 s. So here the rule makes lateness dearer, and an outage that can be caught up soon still goes in order.
In that run the least pace, for three logs at once, was itself more than the live traffic. The logs now share it.

| a third of the processor time that it was using, for 60 s, seed 2 | before* | after |
| --- | --- | --- |
| cores given | 0.54 | 0.44 |
| verdicts delivered meanwhile, of the usual rate | 11% | 40% |
| `delayed` until | 11.9 | 7.9 |
| spoofs alerted by the run's end | 77 of 91 | 80 of 91 |

The 36 s of backlog were gone through at about six times the clock's speed, so it was on time again well within twice their work. Each core gave 1.2 times its usual verdicts. The best rate that 0.44 cores can carry
was not measured, so "90% of the best" is not shown. The traces blame `queue`, and then `log` as the shards fell over 8 s behind.

With a fifth of its processor time, the old code delivered 1.5% of the usual rate. The new code was not run so.

**Still wasteful.** In that overload, scorers that were all equally starved took a shard from each other three times, and a deposed one loaded a checkpoint. A standby is idle
whenever its writer is slow, so being idle does not show that it would do better. Nothing was tried.

## Where the time goes after storage is back

`bench peak --fault outage`, on eight cores of a busy host. `delayed` ended 19.6 s after the repair.

| s after the repair | |
| --- | --- |
| 2 | Two servers have passed the gate. |
| 6 | The lanes have leaders. Keepers had waited 3 s for their servers to count as steady. |
| 8.4 | The first ticks. All three standbys had taken over, since their writers did not resume in 1.5 s. That is not traced. |
| 19.6 | The 68 s have been gone through, at six times the clock's speed. |

Keepers now hurry an election at once if no member knows of a leader. In one more run the longest wait fell from 71.2 to 67.8 s, but `delayed` again ended at 19.6 s. Going in order alone takes 11 s, so 5 s cannot be met while the outage's messages are to be checked.

On the same cores, `bench peak --route twice --fault freeze` had a longest wait of 3.6 s and was never `delayed`. `partial` lasted 8.4 s after the thaw, where the aim is 5.

## Where lateness still made work dearer

`skywatch bench peak --scale 0.5 --fault overload` gives the cluster half of what it was using. We noted each process's cores every 10 s. Each column is one run on four busy cores, and adds to the one before.

| | before | standbys rest; no local checkpoints while late | entries that are mostly live are never put off |
| --- | --- | --- | --- |
| verdicts meanwhile, of the usual rate | 43% | 46% | 46% |
| late verdicts, of the whole run's | 1.9% | 2.3% | 0.03% |
| `clean` meanwhile | 77% | 74% | 85% |
| shards that changed hands | 2 of 2, and back | none | not noted |
| `delayed`; `partial` after the repair, s | 6.7; 9.9 | 6.7; 10.3 | 5.2; 0 |
| the learner's cores 20 s after it | 0.8 | 0.7 to 1.0 | under 0.1 |

**The pacer put off live input.** Two stalls had left 54,000 old receptions, which then trickled into the logs. Every entry meanwhile said that its log had a backlog, and a late shard took such entries only every 2 s.
So whole logs were passed over, their messages got late verdicts, and those were owed second looks. An entry now counts as a backlog only if most of it is old.

**Starved standbys took over from starved writers.** A standby now compares its engine's time with the writer's time between ticks. If that is over a quarter, and a writer on its own machine is late, it relieves nobody.
If its shard is also 2 s late, it rests. The price is a slower failover during an overload: it must load a checkpoint, and run up to a minute of input again.

Two fresh seeds, 52117 and 52118, with rests of a minute in place of 20 s, gave 46 and 59% of the usual rate on half the cores. Both were 86% `clean` meanwhile, as usual, and `delayed` for 7.5 and 2.9 s after.
The best rate that those cores could carry was not measured.

We had expected resting to give three quarters of the usual rate. But of 0.69 cores, writers got only 0.16. Ingest and storage must take all the input whatever happens, and gateways and keepers cost nearly as much idle as busy.

## Why `world` did not get over its repair

These were found by reading, after [that run](world-runs.md).

| cause | cure |
| --- | --- |
| A gateway claimed the right of way whenever any shard was late. So one slow shard halved the copying of replicas, and returned standbys' catching up, on every machine. | It claims it only if its own newest tick is old. |
| Backlogs were paced by a shard's lag behind the clock. Between data centres, distance alone kept that near the least pace. | The lag counts from when input usually falls due. That cannot rise during a backlog, which might be the cause. |
| The slowest shard set every backlog's pace. | The slowest eighth are not waited for. |
| After its first minute, a standby fetched each model version only once a tick needed it. It also loaded the whole model with each checkpoint. | It follows the log, and keeps its model. |

The second has a price, since what is on its way cannot be called back. In the closed loop of tests/live/ingest/test_headroom.py, with 0.9 s of distance, backlogs get over 80% of the spare time.
But an engine of only 150,000 receptions a second then falls up to 2.3 s behind on their logs, against 1.3 with no distance.
