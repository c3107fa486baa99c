# A worldwide stream, and answering as a tick commits

**Problem.** In the [first runs of `world`](world-runs.md), gateways with a worldwide stream took 0.6 to 0.95 cores, `delayed` showed most of the time, and only 60% of
reconnecting streams were current in 30 s. One such stream is 80 MB/s of JSON.

`python -m benchmarks.delivery worldwide` runs one of those 24 gateways, with its 83 other streams, real clients and TLS. It showed all three faults on three cores.

## What it found

| finding | cure | by itself, one run each |
| --- | --- | --- |
| The client joined and split its whole buffer for each chunk, and an event is 2 MB. So the benchmark's clients were nearly as full as the gateway. | It finds each line's end once. | Clients fell from 0.52 to 0.19 cores. |
| A poll joined 48 MB, which was then copied five more times, far from any cache. | A poll ends after 256 KB or one tick, and is written in pieces of 128 KB. Digits are written eight at a time. | The gateway fell from 0.58 to 0.42 cores. |
| Resuming streams share a read, and one worldwide tick fills it. So all 42 went at one tick a read. Meanwhile the live feed encoded their newest ticks, to drop them unsent. | Large operators are read apart. The feed leaves out an operator whose streams are all too far behind. | Half were current in 4.8 s, not 20 to 53, and all in 12. That run had the previous row too. |
| A gateway polled every 0.4 s, and an answer that took over 0.1 s waited another round. That used up to 0.8 s of the 1.75 before `delayed`. | It asks just before a tick is due, and the writer holds the query until it commits. | Statuses that said `delayed` in 15 s fell from 1,282 to none. |
| Two thirds of the writers' time was compressing the same tick for each such gateway. | A tick that one operator wants nearly whole is not cut, so those answers are equal and are compressed once. | Not measured, since this has one gateway. Each further one should save 0.14 cores. |

Old (00874875) and new (3c5d4479) in turn, on three cores of a busy EPYC. The first column has three runs of each, and the others one.

| | `worldwide` | `world`, with no such stream | `peak`, three gateways |
| --- | --- | --- | --- |
| gateways' cores | 0.55 to 0.59; now 0.34 to 0.38 | 0.13; now 0.15 | 0.20; now 0.21 |
| from issue to client, median | 0.86 to 1.03 s; now 0.20 to 0.21 | 0.33; now 0.08 | 0.19; now 0.02 |
| all current, after 10 s away | 21 to 37 s; now 11 to 16 | 2.9; now 2.6 | 2.2; now 1.6 |

So ordinary gateways are no cheaper. The old waits depend on the phase between ticks and polls, which is chance: at peak their mean is 0.1 s.
What is left of a worldwide gateway is TLS and the kernel (26%), writing JSON (14%), and decompressing (13%).

## What failed

- **Other codings of an excerpt.** Four fifths of its compression is the receptions' ids. Level -1 saved 7% of the time, and -5 saved 24% for a third more bytes. Byte planes saved 36%, for 14% more bytes. We kept level 1.
- **Decoding the log's ticks on a thread**, to bring one client's resumption of 120 s of peak under 1 s. It took 1.18 to 1.40 s, against 1.12 to 1.18 without, in six runs each with a node's `malloc` settings.
  A first trial, on a busier host, had seemed to gain a fifth. That client still decompresses forty operators' rows to get its own, which only another format would cure.
