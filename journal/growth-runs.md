# Growth on real machines

The target was two million receptions a second on twelve machines of four cores. cb68ade did not hold that on eight.
[Lateness and traffic](lateness-and-traffic.md) has the redesign. This is what each run of `bench growth` showed, with
the load on ten other machines.

| commit | machines | load | result | what it taught |
| --- | --- | --- | --- | --- |
| 5524863 | 12 of 4 cores | 2M/s | Collapsed in 40 s, on 26.5 cores. 33 honest aircraft alerted. | Scorers still read whole entries. Ingest ran out of file descriptors, and took a file that it could not open for a damaged one. |
| f43aba4 | the same | 1M/s | Held: p99 1.4 s, 15.6 cores. But only 56% of attacks were alerted in 30 s. | The calibrator's first round was so slow that it took its own backlog for a silence, and began again for ever. No run in one process had shown that. |
| 9a300b7 | the same | 2M/s | Collapsed in 90 s, with no false alert. | Ingest nodes refused their feeders 76 times, and each refusal moved 4,000 to the next machine. 21 takeovers made equally busy machines reload. |
| 951b6f1 | 12 of 8 cores, pinned to 4 | 2M/s, 300 s | Held: p99 1.7 s, 19.3 cores, 99% alerted in 30 s. | The tunnel took 2.4 cores, with two of its processes at their limit. |
| 0195127 | the same, three clusters and three seeds | 2M/s, 1,240 s | Held in every minute: 17.4 and 18.0 cores. | One run lost a machine at 1,170 s, unplanned. That minute's p99 was 1.7 s, and no timed message went unjudged. Its cores could not be gathered. |
| 358f466 | the same | 2M/s, three faults | p99 2.0 s after a kill, 2.7 s with a slow machine, and 5.0 s from 15 s after a pause of all scorers. | One message had no verdict, just after the pause. Not traced. |
| 358f466 | 6, and 24 | 1.0 and 3.6M/s | Held, on 8.2 and 9.9 cores a million. Twelve take 8.9. | Twice the receivers and aircraft gave 3.6M/s, not 4. The calibrator passed 0.7 cores. |

Two things changed between the last collapse and the first run that held: the code, and the tunnel's own cores. We did
not separate them, so there is no evidence that today's code holds on four cores *shared* with that tunnel. With 1.6
cores left on each machine and 1.5 needed, it would have nothing to spare.

## Wrong guesses

- We sized the tunnel by bytes and by feeders, at under a core a machine. It costs by the packet, in two processes and
  the kernel, and only one of them was in our estimate.
- The supervisors seemed to take 0.86 cores. It was the benchmark: each machine's meter asked for the whole cluster's
  status every 5 s. It now reads process ids from a file, and they take 0.13.
- The 33 false alerts were never reproduced for certain. Two causes were found and cured offline, undated backlogs that
  passed for jumps and clocks fitted after the message, and no later run had any.

## Peak, old and new in turn

`bench peak --set other_frames=6` on three 8-core machines, each with its own seed and its own order of the three.

| commit | cores | GiB | verdict p50 | p99 | no verdict |
| --- | --- | --- | --- | --- | --- |
| 8ebd19b, the baseline | 4.26, 4.64, 4.72 | 6.9 to 7.2 | 0.36 to 0.42 s | 2.20 to 2.25 s | 10, 1, 25 |
| cb68ade | 3.15, 4.44, 4.99 | 4.4 | 0.30 to 0.45 s | 2.14 to 2.28 s | 0, leaving out those overtaken |
| 0587831 | 2.60, 3.10, 3.01 | 3.5 to 3.7 | 0.42 to 0.45 s | 1.96 to 2.00 s | 0 |
| 85d4769, alone, half an hour later | 2.32, 3.17, 3.07 | 3.2 to 3.4 | 0.41 to 0.45 s | 1.95 to 2.00 s | 0 |

The new benchmark runs 30 s longer, with ten times the attacks. One machine gave cb68ade 3.84 and 3.15 an hour apart, so
a single pair says little. Storage and ingest halved. The scorers gained least, since the engine became dearer: on one
recording `score` took 50, 66 and 51 s against 45, 40 and 41. That is the price of an exact history and of outvoting, and
most of what stands between three cores and two. Next to try: one shard at peak in place of three, and a standby that
runs a second's ticks together.

Idle, the same machines gave 0.27 to 0.35 cores and 2.4 to 2.7 GB a day, from 40 to 160 s after the start. cb68ade gave 1.0 and 44.

## Fewer shards at peak

Three clusters ran side by side on one busy host, on seven cores each, with the same seed. It is one run each, but they shared the noise.

| shards | cores | of which scorers | busiest process | GiB | verdict p99; longest |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.85 | 0.87 | 0.52 | 3.7 | 2.15 s; 3.7 s |
| 2 | 3.08 | 1.07 | 0.32 | 3.2 | 2.05 s; 3.3 s |
| 3 | 3.29 | 1.21 | 0.33, the archiver | 3.4 | 2.04 s; 2.9 s |

One shard saves 13%, which does not reach two cores. Its writer is half busy, so it would need as long to catch up as an
outage had lasted, and any machine's death could disturb every aircraft. Three stay. `init --shards` and `reshard` give the others.

A profile of all the nodes has no peak to remove: 27% is the kernel, 21% Python's interpreter, 7% libc, 7% the storage
server's own code, 6% NumPy, and 13% the engine in its six copies. Outside the engine and the reading of sockets, no line takes over 2%.
So what is left is the fixed cost of a message and of a wake-up. Longer ticks would cut it, and alerts would pay for them.

## Peak again, with repeats counted

Three pairs at once on one idle host, on ten cores each, with seeds 7701 to 7703. The second pair ran the new code first.

| commit | cores | GiB | verdict p50 | p99 | onset to alert, median |
| --- | --- | --- | --- | --- | --- |
| cb68ade | 4.63, 4.60, 4.69 | 4.3 | 0.32 s | 2.16 s | not measured |
| 84a110a | 3.02, 2.92, 3.01 | 3.2 to 3.5 | 0.43 s | 1.95 s | 1.82 to 1.86 s |

Growth has not been run since repeats were counted.

## What the manual said of engine 2

Measured at or shortly before 4e097ac. The runs on many machines have not been repeated.

The next table compares ways of feeding `peak`. The cluster and the load share one 8-core machine.
Ranges cover three seeds, each on another machine.

| each receiver feeds | onset to alert: median; in 5 s | verdict p50 | p99 | cores | GiB |
| --- | --- | --- | --- | --- | --- |
| one machine (each seed twice) | 1.8 to 1.9 s; 90 to 93% | 0.41 to 0.45 s | 2.0 s | 2.3 to 3.2 | 3.2 to 3.7 |
| two machines | 1.9 to 2.1 s; 90 to 93% | 0.46 to 0.61 s | 2.0 to 2.2 s | 3.0 to 4.0 | 3.7 to 4.0 |
| through `skywatch feed`, without TLS | 2.0 to 2.1 s; 89 to 94% | 0.54 to 0.60 s | 2.1 to 2.2 s | 2.7 to 3.5 | 3.2 to 3.4 |

No verdict took over 3.3 s, none was missing or wrong, and no honest aircraft was alerted. About 1 in 20,000 was a late
verdict, nearly all `insufficient_coverage`. The p99 is the engine's own wait for copies of a message that few
receivers heard. Memory grows for the first ten minutes, with the engine's record of judged messages.

With 100 receivers enrolled and none connected, a cluster takes 0.27 to 0.35 cores and 0.7 GiB. In its first minutes it
writes at a rate of 2.4 to 2.7 GB a day.

At `growth`, each of twelve machines gave Skywatch four cores. They had four more, since their tunnel alone takes 2.4 at this load.

| three runs of 20 minutes | |
| --- | --- |
| onset to alert | median 2.0 to 2.1 s, and 98% in 5 s |
| verdict p50; p99 | 0.75 to 0.83 s; 1.5 s |
| p99 of the worst minute | 1.8, 1.9 and 2.2 s |
| verdicts over 5 s, of about 480,000 timed | 0, 5 and 51; the longest took 82 s |
| missing, wrong, or honest aircraft alerted | none |
| cores, in two of the runs | 17.4 and 18.0; no process over 0.42 on average |
| memory | 30 GiB |
| busiest machine over the mean | 1.1 in traffic, and 1.15 to 1.24 in archive |

One more run had three faults in turn. The killed machine stayed dead.

| fault | verdict p99 |
| --- | --- |
| a machine killed | 2.0 s in the next 20 s, when alerts took a median of 2.2 s |
| another at a third of its speed for a minute | at most 2.7 s in any 25 s |
| all scorers paused for 30 s | 5.0 s from 15 to 40 s after their return, and then 1.8 s. One of 400,000 timed messages had no verdict. |

Other sizes scale the network with `--set`. These are one run each, of 160 s from a cold start:

| machines | receptions/s | cores for each million | verdict p99 | busiest process | busiest machine's traffic over the mean |
| --- | --- | --- | --- | --- | --- |
| 6 | 1,030,000 | 8.2 | 1.6 s | 0.39 cores | 1.24 |
| 24 | 3,570,000 | 9.9 | 2.1 s | 0.83 cores, the calibrator | 1.81 |

On 24 machines, 3 timed messages had a second verdict, and `delayed` was shown a tenth of the time. The archivers there
took no more cores than on twelve, so they were probably falling behind.

| bytes for each reception at growth | measured | [roofline](lateness-and-traffic.md#the-roofline) |
| --- | --- | --- |
| sent between machines | 156 to 159 | 119 |
| sent to operators | 22 to 25 | |
| written | 157 | 134 |
