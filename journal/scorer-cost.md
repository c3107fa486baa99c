# Halving a scorer's cost

## The problem

Scorers took 9 of the 23 cores of `growth`. A cluster is too noisy to optimise on, so `benchmarks/scorer.py` keeps one shard's input and model
versions from a whole simulated world, and times each part of a scorer's work on them. It prints a digest of every verdict and its recipients, which only the dropping of second copies changed.

Times are CPU nanoseconds a reception, on one core of a busy Xeon, where equal runs differ by up to a third. Steps were timed with ticks of 0.1 s, unless they say otherwise.

## Model versions

A scorer adopts 9 MB of clocks and radios each second, whatever its share of the aircraft. We had blamed hashing, which was a quarter of it.
Most was NumPy moving single bytes through a transposed view, and Zstandard writing short runs of zeros.

| step | adopting, at `growth` |
| --- | --- |
| before | 503 |
| `version/3`: a bit for each changed byte, then only those bytes, applied by compiled code | 186 |
| XXH3 over the arrays where they lie, in place of SHA-256 over a packed copy | 67 |

Entries became 24% smaller, and the calibrator encodes one in 19 ms, from 35.

| not chosen | why |
| --- | --- |
| Leaving out unchanged rows | `vouched` changes in nine rows of ten. Decompressing took 8.3 ms, against 8.9. |
| Longer matches in Zstandard | 8.7 to 10.1 ms. |
| Saving the name with the version | Not built. It moves the hash to the one calibrator, and a name would no longer show that a reader has the same bytes. |

A name is 64 bits, so SHA-256 was no defence against a forger either. Replay finds a model by its entry, and uses the name as a check.

## Grouping

Each copy searched its message's others for its own receiver, twice, and for its counter. Masks of 64 bits spared that only for small messages.
Each copy now has a tag of 32 bits, and one instruction compares sixteen. Masks of 1,024 bits had given 530 ns at a hub, but they double a message's row,
and cannot find a receiver's first copy for its second.

That and three smaller steps took the engine from 884 to 464 at `growth`, and from about 1,600 to between 230 and 350 at the hub. Undoing the smaller ones, with the engines taking turns in one process:

| | `growth` | hub | `peak` |
| --- | --- | --- | --- |
| nothing undone | 471 | 406 | 1,233 |
| `first_rows` for every model, not only for new sites | 525 | 406 | 1,257 |
| a tick in order of time, not aircraft by aircraft | 505 | 473 | 1,238 |
| that, and by comparisons in place of radix | 572 | 492 | 1,268 |

## Where the bottleneck went next

| step | gain |
| --- | --- |
| `attribution.vet` stops once the aircraft has moved on, and reads clocks last | 42 to 25 at `growth`, by `perf` |
| The heads of history's pages are fetched in step | Grouping 315 to 205, for a third of `peak` after ten minutes |
| A verdict's ids are placed by counting the lower ones, not by insertion | The hub's engine 459 to 260 with its own ticks, but unchanged parts ran a third faster in that run too |
| A slice is opened once, and checked in compiled code | Input 127 to 112 at `growth`, with its own ticks |

No short benchmark shows the second. A new message is tried against every page of ten minutes, so grouping had grown from 240 to 428 as history filled.

## Second copies

A second connection's copy cost nearly as much as the first, in sorting, grouping and tracking. Ingest nodes sweep together, so both are mostly in one tick, where a hash table now drops the later.
With the engines taking turns, at `growth`:

| twins in the same tick | kept | dropped |
| --- | --- | --- |
| all | 840 | 697 |
| half | 907 | 872 |
| there are none | 615 | 623 |

It can change a verdict's time, since a twin used to make its message forget the earliest time that other receivers had given.
Dropping them before the log would lose what a node's crash must not, and across ticks would put a table of recent copies in every checkpoint.

## Where it stands

A new seed (7001) with each cluster's own ticks, the two commits in turn, and every run. The later engine also does more, such as tracking.

| | engine, 9566138 | 56d7a857 | a writer in all, 9566138 | 56d7a857 |
| --- | --- | --- | --- | --- |
| `growth` | 884, 780, 922 | 428, 466, 461 | 1,490, 1,375, 1,594 | 660, 714, 709 |
| with two connections | 1,079, 1,146, 1,063 | 545, 533, 465 | 1,730, 1,839, 1,731 | 870, 861, 754 |
| hub | 1,042, 1,263, 1,331 | 308, 294, 305 | 1,163, 1,399, 1,469 | 434, 413, 430 |
| `peak` | 1,228, 761, 1,068 | 895, 778, 863 | 1,761, 1,100, 1,534 | 1,228, 1,078, 1,200 |

The aim of 400 is met at the hub, and **missed at `growth`**, by a seventh. At `peak` the runs overlap. A running scorer also pays for messaging, excerpts and checkpoints, which were not timed.

**The roofline,** by estimate. At `growth` a reception takes about 11 cache lines: six as its row is passed over, three as a copy, and two as its share of a visit.
At [11 ns for a line that is fetched ahead](engine-speed.md), that is 120 ns, a quarter of the engine's time. Of 488 in one profile, visits took 177, grouping 139, sorting and
gathering rows 50, tracking 24, twins 18 and finding slots 16. The interpreter is now about 2% of this benchmark.

Next we would have ingest sort each entry by aircraft. That would spare both scorers the sort, and let twins, slots and tracking share one pass.

## A second round, against 0.6

The aim was to win back [the tenth that the fixes cost](cost-against-0.6.md), and to go on towards 5.7 cores in `world`. **It won back about 1%.** The whole took 9.5 cores at 866435e2 and 9.0 at 57543dea, but that run had other hosts, and a fifth fewer copies.

The benchmark had stopped working, on both releases. It saved a model's clocks without the guests that they link to, and the engine read far outside the table. It now saves what a calibrator does, and times seconds 45 to 65, when the clocks are learned.

Processes that merely share a core finish at different times, and meet different noise: that misled us by up to a quarter. So these took turns tick by tick, on one core. Two runs, on different cores, in ns a reception of `growth`:

| | 24ade7bd | 866435e2 | now | now, with huge pages for the heap |
| --- | --- | --- | --- | --- |
| grouping | 91, 102 | 97, 114 | 95, 112 | 97, 109 |
| visits | 182, 197 | 183, 201 | 177, 198 | 174, 189 |
| adopting a model | 56, 64 | 53, 72 | 60, 68 | 55, 56 |
| routing | 20, 22 | 27, 30 | 26, 30 | 26, 29 |
| all that a writer and a standby do | 542, 603 | 557, 635 | 550, 633 | 533, 595 |

So about 4% of the tenth is here: grouping does more for each copy, and routing makes a GEOS point of each row. Profiles of a cluster give about 1% to the search for stale stamps, and 1 to 2% to the places that lack messages. We did not find the rest.

| change | by itself |
| --- | --- |
| A message's copies are fetched ahead once one of them proves to have a twin. | With a third of `world`'s copies repeated two ticks later, grouping took 129 ns for 139. One load had been 12% of it, since a twin's first copy lies anywhere in a long block. |
| Settling reads a byte for each receiver, and not its clock, to count the timed ones. Two more lines are fetched ahead. | Visits took 1 to 3% less. |
| A model's rows are patched while their copy is in the cache. | 3 to 13 ns less in five pairs of runs, and 7 more in one. Adopting is bound by memory: 15 MB are copied, hashed and read again for 0.2 MB of changes. |
| The reach around a square is worked out once for each row of the map, and neighbours are counted by a running sum. | For 20,000 squares, `within` takes 3.6 ms for 7.8, and `count_near` 4 for 41. They had held the interpreter for a sixth of its time in an overloaded cluster. |

| not kept | why |
| --- | --- |
| Huge pages for the whole heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 3 to 6% less, above. In one pair of runs of `peak`, scorers took a tenth more memory, and noise hid any gain. |
| Testing for a negative index with a branch, where Numba adds and selects | 2% of the engine and 1 to 2% of intake, for one more of Numba's private functions replaced. |
| Finding a row's polygons by tiles of four degrees | Routing took about a third less. But 10,000 islands in a few tiles took 198 MB for a tick, which a test forbids. |

**What stands in the way.** No instruction has 3% of a visit, and the engine runs twice. Outside it the cost is as flat: at `growth`'s shape with a tenth of its load, a scorer made 14,000 to 21,000 calls a second, and no Python function had 3% of its time.
Asking for a slice costs about as much as decoding it.

Ten minutes into `world`, a scorer holds 600 to 870 MiB. Its heap has 240 to 450 of that, and its largest table, which by its size is the memos, 145 to 230. We did not divide the heap, or lower either.
