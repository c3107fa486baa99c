# A scorer's cache misses, and its checkpoints

## The problem

Scorers took 4 of `growth`'s 9.2 cores and 8 of `world`'s 33.5, and [the last profile](scorer-waits.md#what-is-left) was flat. But that one was by function.
By *instruction*, with functions kept apart, the hottest hundred held a fifth of all time. Most were loads of rows that were never fetched ahead, or were fetched and still missed.

These machines count no instructions, and equal runs differ by a third. So the old and new code ran as two processes on one core, taking turns tick by tick. Unchanged parts then mostly agree within 5%.
The input was one shard: of a real `growth` cluster from 60 to 88 s, and of `benchmarks/scorer.py`'s `peak` and `hub` (269 copies a message), run for 70 and 50 s. No change moved the digest of verdicts or of samples.

## What each change gained

CPU ns a reception, on a busy AMD EPYC. A row is one run, of the part that it names.

| change | part | `growth` | `peak` | hub |
| --- | --- | --- | --- | --- |
| Between two visits, the next ten aircraft's lists each advance a step. It had been 64 aircraft at once. With it: lines that were missed, a track padded off 4,096 bytes, and shorter loops over ranges. | visits | 198 to 162 | 751 to 615 | 49 to 42 |
| That, and a last step for the copies' feeds and clocks (09a7c6d7) | visits | 198 to 154 | 723 to 603 | 52 to 46 |
| A message's third line, a block's tags, a feed for each copy, and 64 tags a step (the same) | grouping | 109 to 107 | 189 to 165 | 106 to 99 |
| The receptions themselves, and an aircraft's second line (28f743d3) | grouping | 128 to 120 | 181 to 153 | 113 to 110 |
| The index of aircraft has its own hash (105f5c19). | sorting | 46 to 35 | 67 to 61 | 41 to 46 |
| Byte planes are turned by tiles of 16, and a checkpoint is written as it is compressed, under XXH3 (c4ab3db7). | saving | 69 to 42 | 262 to 180 | 23 to 18 |
| Packing skips empty arrays, and remembers which types have padding (566427e7). | a standby's comparing | 21 to 19 | 131 to 118 | 36 to 30 |

**The index** used the hash that picks the shard, so a shard's addresses all fell in one part of it. At `growth` 41% of searches took further steps, and now 5%. That part had as many places as 65,536 over the number of shards, so it would have filled at 65,536 aircraft.
We first blamed branches, and then the table's size. Counting the steps found it at once. We do not know why the hub's sorting is slower.

All together, against the same commit with these taken out, in three runs:

| | engine, before | after | every part of a writer and a standby, once each, before | after |
| --- | --- | --- | --- | --- |
| `growth` | 545, 484, 520 | 451, 406, 435 | 891, 760, 800 | 748, 638, 686 |
| `peak` | 1,430, 1,380, 1,409 | 1,136, 1,100, 1,106 | 2,432, 2,229, 2,268 | 1,867, 1,793, 1,842 |
| hub | 268, 296, 264 | 249, 279, 247 | 459, 496, 439 | 420, 464, 409 |

In a running cluster we have one pair, in turn on four cores: `skywatch bench peak --set duration_s=85 --set seed=73`. Scorers took 1.08 cores before and 0.98 after, and the cluster 2.54 and 2.42.
The new code took 0.98 and 0.95 on two other seeds, with a starved load and no old run to compare. One more pair was stopped before its reports. No `growth` or `world` cluster was run for this.

## What did not help

| tried | result |
| --- | --- |
| Grouping and visiting 3,000 receptions at a time, so that visits find them in the cache | 567 against 476, while other parts were 10% slower. |
| Telling LLVM that fields with different names never overlap | 954 against 937 at `peak`; level at the hub. |
| Fresh huge pages for a snapshot | 12 against 16 in one run, and 34 against 10 in the next. |
| Touching each of an aircraft's pages a step before its lines | Visits 192 against 183. |
| A table of shares alone, for sampling | 198 against 198. |
| Two steps of the index with no branch; an index of a third the load | Level; 47 against 41. |
| Fetching each copy's delay ahead, in tracking | Level. |

## What stands in the way

**Grouping is bound by instructions.** At a hub, where its rows are in the cache, it still takes 85 to 105 ns a copy, against 115 at `growth`. About 1,200 instructions there get samples, and none has 3% of them. Two thirds of `world`'s receptions are at hubs.
Every copy is dated, matched, checked against two lists of tags, and offered as a proof of time. Less would need a rule for copies that can add nothing, which changes verdicts.

**Visits are flat.** At `growth`, instructions with over 0.13% of a scorer are now a tenth of a visit, and half of those are prefetches that wait. A visit takes 5 to 7 µs, in 64,000 instructions of code.

**Everything is run twice.** By these parts a standby costs over four fifths of a writer. [Following checkpoints](scorer-waits.md#what-is-left) is the only large saving that we know, and it costs a takeover 2.4 s.

**A checkpoint** is still a tenth of a writer at `growth`, and a seventh at `peak`. Of its 71 MB at `growth`, 31 are aircraft, mostly hearers' marks, which do not compress.

**Half of a running scorer is not compiled code.** At dfd310e3 that was 48% of one at `peak`, the interpreter 22% and the kernel 12%. The largest parts in Python were answering gateways and reading logs.
