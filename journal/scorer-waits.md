# What a scorer waits for

## The problem

Scorers took 4.2 of `growth`'s 11 cores, and 10 of `world`'s 43. The aim was half. **It is missed:** see [what is left](#what-is-left).

`benchmarks/scorer.py` stops at 26 s, when little is learned. So we took one shard's slices, ticks and model versions from the logs of a whole `growth` run, and ran its seconds 45 to 90 again, emptying the caches between ticks.
Figures are CPU nanoseconds a reception on that shard, with the two versions running side by side on a busy AMD EPYC. Unchanged parts differ by about 5% between them, and by a third from one run to the next.

## The receivers' rows

We expected the cost to lie around the engine, or in the evidence. But the engine took 583, and its top line was `copy_sent_at`, which does ten sums.
It waited for its receiver's row of `feeds`. At 50,000 receivers that table is 3.2 MB, a tick read it in five passes, and each row lay across two lines.

| change (922db9cc), which leaves verdicts and samples the same | part | before | after |
| --- | --- | --- | --- |
| A row starts on a line, so the one that was fetched ahead is all of it. | grouping | 156 | 116 |
| `vet` first asks whether the aircraft has moved on, and else fetches all rows ahead. So do tallies and panels. | visits | 277 | 218 |
| Tracking reads a table of delays alone, 200 kB. | tracker; late runs | 57; 11 | 26; 6 |
| The same for shares. | picking copies | 16 | 5 |

A standby also takes no samples now, which we did not time by itself.

## Around the engine

| change | before | after |
| --- | --- | --- |
| A tick stores its ids narrow, and its verdicts as byte planes (cb60f7d9). | 36 | 17 |
| A standby's decoding of that, and comparing by a digest | 30 | 17 |
| The heap is trimmed every 15 s, not 3 (f6995ebe). Each trim made the next tick fault all its arrays in again. Kernel time: | 38 | 18 to 21 |
| A local checkpoint is written without joining its pieces, and its nearly random tables get no Huffman code (35c57786, b41ee710). It is 2% larger. | 83 | 51 |

With no trim at all the kernel took 1, for about 100 MB more in each scorer. A writer also trims after each checkpoint, or its pieces would stay.

**Samples** go packed, in two fifths of their bytes, but only between data centres. We first packed them always, and at `peak` that took 4% of a writer and saved little.

**Late signs.** One bad sign in a backlog made a tick sort every aircraft's, which was 7% of an overloaded writer. Now only the ailing aircraft's are sorted. Our first filter, `np.isin`, cost 2% of a healthy one.

## Answers that are too small

After a cut of 300 s, the shards of `world` fell further behind on idle cores. A scorer had one request out, and its answer was 128 KiB unless the wait was mostly distance. Queues made a round take 0.3 to 1.4 s, and a log gave a shard 190 kB a second.

An answer is now sized to cover three times as much of the log as the last one took to come (6bdd6ea4). It may grow only so far as a thin link would bring in 1.8 s, or the writer's pulses would queue behind it and it would seem dead.
Several requests at once would do as much, but each could be lost by itself.

In that repair each scorer also grew by about 1 GB. The likely cause is up to 200 decoded entries of each log that had a backlog. Bounding the queue by its size held up live input, as a test showed at once. So far back in a queue, entries now wait packed.

## What did not help

| tried | result |
| --- | --- |
| **Weighing only 48 of a message's copies**, while recording and naming all | At 271 copies the engine took 205 to 250, against 221 to 244. At `growth`, nothing. Evidence already stops at 16 ranges and 24 hearers, and the rest is grouping and naming. So it was not worth a change of verdicts, and detection was not run. |
| Visiting aircraft by place, so that neighbours share receivers | Visits 205 against 218, which is about the noise. |
| LLVM's threshold for inlining at 1,200; a branch for negative indices | 501; 508, against 507. |
| Huge pages for the whole heap | No better, in one run. |

## What is left

On the recorded shard, with every change so far, all that we timed fell from 755 to 603, of which 10 is the model's smaller size. Clusters show less than that fifth:

| scorers' cores | at 5beaca6d | after |
| --- | --- | --- |
| `growth`, on one idle machine, not in turn | 4.2 | 3.9 to 4.3, in three runs at 00f5d040 |
| `growth --scale 0.17`, in turn on four busy cores | 1.02, 0.84 | 0.84, 0.81 |

The first row's machines differed, and the second's old runs timed only a sixth as many verdicts, which we did not trace. So **no gain at `growth` is shown in a cluster.**

In the whole `world` at 070f97ff, scorers took 7.6 cores, from 10.2. Other roles' changes had a share in that. Compiled code was 35% of it, the interpreter 24%, libc 11% and the kernel 11%.

**The engine** takes about 400, twice. Its memory traffic is worth about 100, by an estimate of 11 ns for each line that is fetched ahead and 3 for each that streams. But the profile is now flat: no function of a visit has 5% of the engine.

**Waking up** costs as much as the work. `python -m benchmarks.following` gives a scorer the slices of `world`. With real ones, each took 1,430 µs when a tick's came over 0.2 s, and 710 when they came together. Decoding is under a third of the first figure.
Looking for a due tick only when no log is missing saved 8% (ffbb078f). These were not built:

| option | gain | why not yet |
| --- | --- | --- |
| A standby asks for a tick's slices together, once the tick is committed. | About 0.4 cores of `world`, by those figures | It would run a round trip further behind, and needs a rule for when to read ahead again. |
| `Bus.request` does not wake every 0.3 s to see whether it must insist. | 10% of a slice, measured with 0.6 s | It needs a signal from the links. |
| A log's writer sends slices unasked, for a few seconds at a time. | Two fifths of a slice is asking for it. | A new protocol, with its own ways of losing a message. |
| Local checkpoints every 30 s | About 4% of a writer, and more once its memos are ten minutes old | After two failures a reserve would run twice as much again, and has only 20 s. |
| A standby that follows checkpoints, and runs no ticks | About a quarter of all scorers, by the parts' costs | It would run 15 s again before it could lead, about 2.4 s, and [a takeover has none to spare](bugs/one-failure-breaks-5-s.md). It also adds 14 bytes a reception between data centres. |
