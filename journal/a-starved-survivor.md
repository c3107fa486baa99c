# A starved survivor

In [the fourth run of the whole `world`](where-the-time-goes.md), a host stole 38 to 51% of one machine's time while a data centre was cut off. Four things in that run were untraced. This is what its logs and counters show.

## What happened

**The node read all its feeders, but 3 to 6 s late.** So its receptions were a backlog, and went at the shards' pace. It had 1 to 17 million waiting from 270 s into the cut until 215 s after the repair.
For a while its log took 0.3 MB a second, where its feeders brought 2. That is about the least pace, though the shards had time.

**That backlog is most of the `delayed`.** Its receivers' other connections were in the lost data centre, so nearly every operator did lack messages.
The 86% was also miscounted: a `delayed` stream sends three times as many statuses. By time it was 68%, of which 38 points were such lacks and 30 a lag over 1.75 s. `bench` now counts one status for each half second.
Of the 961 verdict streams that became current, eight in ten did so within a second of each other, as that backlog ended. So the run does not show when they had caught up.

**Shards stayed late after takeovers.** One was 4.1 s in `queue` for 25 s, on a quiet host, waiting for that log.

**Gateways ended their streams 33 times.** Six were the returned ones, once each. Most of the rest were on slow machines, where a shard's lag was enough, though it is the same at every gateway.

**Memory is not a leak.** A standby grew by 30 MB in each 100 s, from 410 to 670 MB, and checkpoints grew with it. That is the record of judged messages, which fills for ten minutes, and [goes on filling while a log is held](remembering-through-a-cut.md).
The 14 GiB was measured in the second minute. A writer has about 230 MB more, and up to 400 more again while it saves. The six reserves that ran took 500 MB each. We changed nothing here, but the backlog's end lets the record shrink.

## The check

tests/live/scoring/starving.py joins the real parcels, pace and pacer on a made-up clock, at the rates of one shard of `world`, with six logs of 18 silent. The starved node's turns take up to 2 s, its sockets hold up to 6 s, and the shard pauses three times.
**My first model showed no backlog.** It had long turns, and no standing queue in the sockets. The counters showed 1.4 entries a second, nearly all empty, and the model was then fitted to that. So it can show a cure only for the causes that we put in.

## The cures

| | was | now |
| --- | --- | --- |
| **Stretch.** | The pace was for each entry, and a starved node has few. It also took the shards' last word for a lag, when it had not yet read their next. | A tick that took longer gets that much more, up to 2 s, and judges the shards by its own last tick. |
| **Arrival.** | A shard said that it was as far behind as its oldest waiting entry, though that had only just come. | An entry counts from when it came. |
| **Patience.** | A log earned up to 3 s of it while its queued entries were read. While its node said that it was stalled, it earned faster than it spent, so it was awaited for good. | It earns back only what the pause gave it, and at the rate at which it spends. |
| **Grace.** | A shard over 2 s behind waits 1.5 s for every log. With 0.5 s of distance, that kept it over 2 s behind. | Distance does not count. |

Seeds 1000 to 1059, the worst of each. The lag is beyond the way to the shard, and leaves out the 5 s after each pause. Each row has only that cure.

| | the longest wait, s | until the backlog was gone, s | the shard's lag, s |
| --- | --- | --- | --- |
| none | 89 | 18.5 | 4.8 |
| stretch | 64 | 13.8 | 5.4 |
| arrival | 87 | 18.1 | 4.8 |
| patience | 76 | 13.8 | 1.7 |
| grace | 89 | 18.5 | 4.8 |
| **all four** | **17** | **2.4** | **0.6** |

No one of them does much alone, since a late shard gives the least pace, and a backlog makes a shard late.

Seeds 5000 to 5199 then all passed the test.

**On real processes no gain is shown.** `python -m benchmarks.failover cut-beside-starved --machines 3 --aircraft 5000` stops a survivor's ingest node for 3.6 s in every 4, and pauses another data centre's scorers for 3 s.
These are the 30 s from that pause, in four runs of each, on five cores of a busy host.

| | before | after |
| --- | --- | --- |
| the longest wait, s | 23, 28, 9, 22 | 17, 29, 17, 13 |
| numbered verdicts over 5 s, % | 0.3, 0.6, 0.1, 0.6 | 1.1, 0.6, 1.0, 0.1 |

Runs of one version differ more than the versions do. In the one that we opened of those over 0.5%, most late verdicts came just after the pause. A stopped process is not a slow one, and each shard gets less from that log than in `world`.
Only a run of the whole with a starved host can show the cure.

A gateway on a slow machine now ends its streams only if its own newest tick is old.

## Not built

| option | why not |
| --- | --- |
| Record the newest of a backlog first. | Those are 2.5 s old already, so few would be on time. Uptimes and spells rely on the order. |
| Treat what is under 10 s late as live. | A thaw would then give the shards 10 s of a node's traffic at once. |
| Send the node's feeders away. | In a cut it has their only connections that count. |
| Let a tick say how old its oldest unjudged message is, so that `delayed` can begin later than 1.75 s. | A feed may hide 2 s, so that age must count from the first copy. In the rig's `medium`, at every moment of 19 calm seconds, some message had been held for 1.2 s or more. So nothing is gained. |

## What is left

- A node that reads late is late. What only it and the lost data centre heard still waits as long as the node does, up to 17 s above, and operators are rightly `delayed` meanwhile.
- The check leaves out sifting, for which an old parcel waits three of its node's ticks or more.
- One log's slices that queue on a narrow link no longer slow the backlogs, unless its commits are slow too.
- [Streams on a returned gateway](bugs/streams-never-catch-up.md) catch up no faster.
