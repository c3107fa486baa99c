# The first release's figures

What `bench` and the other benchmarks gave up to cb68ade, on AMD EPYC virtual machines. Figures are of commit f4f2ec4,
unless another is named. [Growth on real machines](growth-runs.md) has what came next.

## Peak

4,000 receivers, 18,000 aircraft and 40 operators, with the whole cluster and the load on one 8-core machine. Ranges
cover three seeds, each on another machine.

| command | receptions/s | wait p50 | p99 | no verdict, of 247,000 | cores | GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `bench peak` | 211,000 | 0.28 to 0.34 s | 2.14 to 2.19 s | 1, 0, 1 | 2.9 to 4.5 | 4.6 to 4.7 |
| with `--set other_frames=6` | the same, in 1,480,000 frames | 0.29 to 0.36 s | 2.14 to 2.20 s | 2, 2, 0 | 2.9 to 4.4 | 4.7 |

Every other verdict came within 5 s, and no honest aircraft was alerted. Of 3.7 cores, the scorers take 1.0, storage
1.0, gateways 0.5, ingest 0.4, the archive 0.4 and learning 0.3. The p99 is the engine's own wait for late copies of a
message that few receivers heard.

| the six with no verdict | how many |
| --- | --- |
| Its only copy was at the end of a stalled feeder's backlog, and was read after a later message had been judged. | 2 |
| Its address was shared by two aircraft. | 2 |
| It was the second message after a spoofed jump, and one receiver heard it. | 1 |
| Not traced. | 1 |

| hub's share of the traffic | busiest shard over the mean | hub's p99 | elsewhere |
| --- | --- | --- | --- |
| a tenth (the runs above) | 1.00 to 1.01 | 1.6 to 2.1 s | 2.1 to 2.2 s |
| a third (`bench hub`, 290,000 receptions/s; two runs on one machine, one on three) | 1.01 | 0.4 to 0.5 s | 2.2 s |

### An hour

`bench peak --set duration_s=3640` at commit dfddb67, pinned with its load to 8 cores of a busy 32-core machine.

| minutes | wait p99 | longest | cores | mean GiB |
| --- | --- | --- | --- | --- |
| 0 to 5 | 2.15 s | 2.3 s | 3.2 | 4.47 |
| 25 to 30 | 2.16 s | 2.3 s | 3.3 | 4.56 |
| 55 to 60 | 2.15 s | 2.2 s | 2.7 | 4.59 |
| all, and the most memory | 2.16 s | 2.8 s | 3.3 | 4.81 |

None of 499,000 timed verdicts was late or missing, and `delayed` was never shown. No honest aircraft was alerted, in
18,000 flight-hours.

### The most that four cores hold

Peak with its receivers and aircraft scaled by `--set`, for 50 s. The cluster has four cores of an 8-core machine, and
the load the other four. The `baseline` tag and commit 19a1450 ran in turn.

| receptions/s | `baseline`: wait p99, GiB | now |
| --- | --- | --- |
| 180,000 | 2.2 s, 6.2; 2.2 s, 6.1 | |
| 212,000 | 6.6 s, 7.8; 2.3 s, 6.7 | 2.2 s, 4.6 |
| 258,000 | not held: 42% had no verdict | 2.4 s, 5.3; 2.3 s, 5.0 |
| 321,000 | | 2.6 s, 6.1, on 3.9 cores |

## Failures at peak

Three 4-core machines. One fails as 300 aircraft are spoofed and 15% of receivers drop out, and returns 25 s later:
`--set 'jamming={"after_s":5}' --set quiet_s=35 --set duration_s=105`. A second figure is of a run at commit 19a1450.

| fault | verdicts' p99, next 20 s | no verdict, of about 78,000 | alerts' p99 | worst 10 s p99 after the return | heard only through it |
| --- | --- | --- | --- | --- | --- |
| killed | 2.2 s, 2.8 s | 0, 0 | 2.0 s, 2.2 s | 2.3 s, 2.2 s | 0.1% |
| frozen | 2.3 s, 2.2 s | 4, 4 | 3.4 s, 3.3 s | 2.3 s, 2.2 s | 6.2% |
| cut off | 2.3 s | 4 | 2.2 s | 2.5 s | 2.8% |

The last column is of all 70 s measured. Plain Beast feeders stay with a frozen or unreachable machine until their
buffers fill, so they are lost for the whole fault.

`skywatch reshard`, from three shards to four, held verdicts up for 15 s at most (one run, before commit 561fe3c).

After every scorer was down for 60 s, the backlog was cleared within 20 s of their start (one 8-core machine, commit
19a1450). Memory touched 7.3 GiB, and was back at 4.6 in the next 20 s.

### Harder faults

[The fault checks](fault-checks.md) have the recovery from each of 24 faults at peak, on separate machines.

- Clients that stay with a slow gateway, as those with one address must, catch up slowly. With 41 of them on 0.6 of a
  core, a minute's backlog took about a minute or more (one run, on one host).
- Giving way has not been measured at growth, where the lag is often over its limit.

## Growth

`bench growth` has 50,000 receivers, 30,000 aircraft and 200 operators, and gives 2,000,000 receptions a second. Twelve
8-core machines hold it, archive included, but with nothing to spare.

This is one run of 600 s at commit 7028850, with the load on six other machines. The machine of the archive's author was
killed at 299 s, and started again a minute later. Archivers ran at nice 10 until 171 s, and then at today's 5.

| seconds from a cold start | wait p50 | p99, by steps of 50 s | cores |
| --- | --- | --- | --- |
| 40 to 290 | 0.47 to 0.50 s | 1.9 to 2.2 s | 35 to 36 |
| 299 to 319, after the kill | 0.49 s | 2.0 s | |
| 290 to 490 | 0.45 to 0.52 s | 1.9 to 2.2 s | 33 to 39 |
| 490 to 590 | 0.7 to 5.0 s | 11 to 12 s: not held | 38 to 40 |

- **The cluster fell 12 s behind near the end.** The cause is not known. Of four earlier runs, one did the like in its
  second minute, and [three did not](cluster-bottlenecks.md#still-open-growth-for-longer-than-two-minutes).
- Of 457,000 timed messages, 574 had no verdict, 300 of them in the last minute. One honest aircraft was alerted.
- **The archive only just keeps pace.** Until the kill it wrote a segment every 41 to 50 s without a pause, and the logs
  grew by little more than the verdicts that they keep for an hour. Expect it to fall behind while an archiver is down.
- After the kill, two archivers both began the next segment, and took 212 s. Commit b5fbbee prevents that. In a second
  run on it, with the author's machine down for 40 s, they wrote about 200 s of traffic in 177 s.
- With no other work on 8 cores, the archivers and storage need 15 to 17 s for 30 s (`python -m benchmarks.bottlenecks`
  makes the logs; these three runs replayed one recording of them).
- In the earlier runs the calibrator took 0.8 to 1.0 cores, and so has no room to spare.
- A reception costs about as much as at peak: 3.6 cores for each 200,000 a second.
- Ten machines did not hold this load at an earlier commit: the p99 was 15 s, both overall and after a kill. The machines
  that made the load were overloaded too.

Smaller networks scale all three numbers with `--set`. One run each, of under two minutes, at commit a380d18 (the second
row at 597d56c):

| 8-core machines | receivers | receptions/s | wait p50 | p99 | cores |
| --- | --- | --- | --- | --- | --- |
| 3 | 12,500 | 499,000 | 0.29 s | 0.99 s | 6.9 |
| 3 | 25,000 | 959,000 | 15.5 s: not held | | |
| 6 | 25,000 | 1,034,000 | 0.32 s | 1.14 s | 14.0 |

## Other commands

| what | 2 million receptions | 40 million | 800 million |
| --- | --- | --- | --- |
| `replay --sample 1000` | 4 to 5 s | 7 to 8 s | 15 s |
| `export receptions` | 3 to 4 s | 9 to 12 s | |
| `up` again on that store | 8 to 10 s | 12 s | 13 s |

The first two columns are three runs each on an 8-core machine, at commit 19a1450. The last is one run on the hour's
store. With an empty cache, a cluster on three 4-core machines is ready in 45 s.

Resuming 120 s of peak verdicts takes one client 5 to 6 s, and twenty on one gateway 13 to 14 s
(`python -m benchmarks.resuming`, three runs on a busy 32-core machine, with the gateway of commit cab4683).

`skywatch score` on one core, start-up included (`python benchmarks/score.py DIR 2718`, three runs on an idle machine).
It does not quite reach the million a second that we aimed at. Its first run compiles for about 40 s.

| recording | receptions/s | memory |
| --- | --- | --- |
| peak, 42 million receptions | 853,000 to 955,000 | 0.8 GB |
| 400 receivers, 17 million | 797,000 to 944,000 | 0.43 GB |
| the same for an hour, 71 million | 913,000 to 975,000 | 0.43 GB |
| the same with 6 other frames a position, 4 million | 408,000 to 478,000 | 0.41 GB |
