# Where an ingest node's time goes

The aims were 2 cores for all of ingest at growth, down from about 3, and half as many at peak. One node of growth got about a quarter cheaper. Peak hardly changed.

`python -m benchmarks.ingest growth 12 once 0.4` runs one node with 4,167 connections, and 168,000 receptions a second among 1.2 million frames. `perf` put 42% of it in compiled code,
36% in Linux and 9% in Python. Nearly all of Linux's part is `recv`, and almost half of that sends the acknowledgement, which on loopback also runs the feeder's side.

## The roofline

A read costs 5 to 6 µs, nearly all of it within TCP, so batching system calls cannot help. Only fewer reads can. The floor is one read of each socket for each entry, and each pass over frames that are
already in the cache. Milliseconds a second, one run each, at loads of 50 to 76 on 32 cores:

| | before | after | floor | by |
| --- | --- | --- | --- | --- |
| reading | 116 | 63 to 70 | 58 | Steady feeds skip a read. |
| parsing | 34 to 62 | 30 | 20, timed alone | A sweep goes through intake 192 KiB at a time. |
| classifying | 33 | 30 | 17, timed alone | |
| following feeds | 50 | 37 | | Fetching a sighting twice as far ahead, with its neighbour. |
| picking | 15 | 12 | | |
| numbering and encoding | 32 | 27 | | Unchanged code, so this is the noise. |
| the report to peers | 15 | 5 to 7 | | It walked every connection six times a second. The list is now kept. |
| the whole node | 329 | 251 | about 200, if the rest stays | |

Side by side on the same cores, parsing in parts alone took a node from 282 to 251. Parsing varied more between runs than anything else, so that gain may be under half as large.

## Reading less often

A large cluster commits every 0.4 or 0.6 s, so a read just before the entry's own brings nothing sooner. But a feed with no counter is dated by when it was read. So only a feed with a proven counter,
a recent prompt frame and a moderate rate skips that read. Its dates moved by under 20 ms in our tests, and by 31 ms for a quiet feed that flushes twice a second. No entry ends later. The last sweep
has more to parse, which should add about 20 ms at growth. We did not measure that in alerts.

Skipping two reads of three would save about 1.4 more cores in `world`, by arithmetic. But a frame could then be over a second old before it reached a disk, and a crash may cost only the last second.

## Fewer entries at peak

Peak commits every 0.2 s, so it has no read to skip. We tried 0.4, by changing `_TICKS_S` at b548d205. One run each, on four busy cores:

    skywatch bench peak --scale 0.5 --set other_frames=6 --set seed=5105 --set quiet_s=25 --set duration_s=90 --set attacks_per_minute=300 --set attack_s=15

| an entry every | cores | ingest | storage | scorers | verdict p50; p99, s | onset to alert, median of 101 | alerted in 2 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **0.2 s** | 1.44 | 0.20 | 0.26 | 0.52 | 0.32; 1.85 | 1.88 s | 61% |
| 0.4 s | 1.36 | 0.19 | 0.25 | 0.48 | 0.52; 2.14 | 2.05 s | 42% |

We had expected storage to go by entries, and nearly halve. Six per cent of the cores is not worth 0.17 s on every alert.

## What failed

Parsing Beast by 64-bit words (03e000d5) took 15.7 ns a frame alone, against 17.2, and gained nothing in the node. The time seems to go on memory and on mispredicted frame lengths. We took it out.

## A second round, for `world`

The whole `world` gave ingest 15.5 of 51 cores at 5beaca6d, 12.4 with [spares](spares.md) alone, and 9.3 of 32 at 070f97ff. Those are one run each, on 24 machines whose hosts differed. The aim was half.

    python -m benchmarks.ingest world 24 twice 0.4 12     # 5beaca6d with 0.6, as it ticked
    python -m benchmarks.ingest growth 12 once 0.4 12

Old and new ran side by side on five cores, at loads of 67 to 104 on 32. The new is f2eca4a5.

| cores | 5beaca6d | new | ratio |
| --- | --- | --- | --- |
| one node's share of `world` | 0.688, 0.580, 0.584 | 0.450, 0.355, 0.356 | 0.61 to 0.65 |
| copies recorded of each reception | 1.98, 1.92, 1.98 | 1.18, 1.02, 1.01 | |
| one node of `growth` | 0.270, 0.313, 0.300 | 0.214, 0.235, 0.235 | 0.75 to 0.79 |

The third of those pairs of `world`, in milliseconds a second. Both connections' copies are 263,000 a second, among 1.8 million frames.

| | before | after | floor | by |
| --- | --- | --- | --- | --- |
| `recv` | 87 | 85 | 75 | The floor is 12,500 reads at 6 µs. |
| parsing | 46 | 19 | 9 | Three words of each frame, with no branch on its length. The floor is 5 ns a frame. |
| classifying | 59 | 47 | 15 | A pass with no branch lists the frames that name an aircraft, and a second dismisses the routine ones. The floor is one miss of the cache for each position, and 4 ns a frame. |
| following feeds, and picking | 89 | 61 | 20 | They see only positions and the ends of flushes. The rest are counted. The floor is two misses for each position. |
| numbering and encoding | 43 | 25 | 12 | Half as many copies, and a counting sort. |
| all else | 260 | 119 | 20 | Connections' columns are kept between ticks, and single compiled passes replace NumPy's. It is paid twice here, since two nodes share the load. |
| the node | 584 | 356 | about 150 | |

The floors but for `recv` are estimates. The passes' results are unchanged: a digest of all batches from half a minute of `growth` was equal, and so was every batch of two jammed worlds, one of them also without counters and in sweeps.

Parsing by words had gained nothing the first time. That version may have kept a branch on the frame's length. This one took 65 ns a reception alone, against 218.

### What stands in the way

The node is at 2.4 times that floor, and no part of the gap is large. In the whole `world`, `py-spy` gave `recv` 21%, following feeds 14%, classifying 12%, encoding 7%, spares 6% and their writes to disk 4%.

- **The spare is still parsed.** Not doing so would save 17%, for [the risks given there](spares.md#options).
- **Misses of the cache.** A quarter of the time in `follow_feeds` is on the one instruction that fetches a sighting, from a table of 56 MB or more. Between ticks nothing stays in the cache.
- **Reads.** Each socket is read once an entry. Reading less often would break the promised second.

| tried, three runs each on recorded reads | ns a reception |
| --- | --- |
| as it is | 438 to 588 |
| fetching twice as far ahead | 453 to 576 |
| a quarter of the buckets for fixes, and not fetching a sighting's neighbour | 589 to 656 |
| each feed's sightings side by side, in 128 rows | over 3,000, since busy feeds overflow into one long run |
| `is_routine` on every frame, with no list first (one run) | classifying 248, against 176 |
| Zstandard with longer matches and a tiny hash table | encoding 84, against 91; not kept |

## A third round, from a profile of the whole

The whole `world` at dfd310e3 ran on hosts that lost up to half of their time. Its profile showed three costs that the benchmark of one node hides, since that runs for 15 s and is never late:
long reads on late nodes (6%, and more in intake), the copy of all sightings once a minute (5%), and look-ups of receipts (5%).

| change | by itself | how measured |
| --- | --- | --- |
| Each feed has its own table of sightings (c9184814). | following feeds 135 to 166 ns a reception, then 106 to 118 on a like load; tidying 12 to 101 ms, then 4 | recorded reads of `growth`, old and new side by side |
| Squitters are weighed in a loop of their own, and clocks noted while picking (the same commit). | picking 49 to 57 ns, then 29 to 33 | the same |
| Long reads go through intake 192 KiB at a time (d4d1203f). | a sweep after 1.2 s took 860 and 872 ns a reception, then 434 and 460. The two rows above give about 70 of that. | the same reads, six sweeps joined |
| A table of bits stands before the receipts (d30b46d2). | the look-up fell from 1.1% of the node to 0.8%. It was 3.3% in the whole, where tables are larger. | `py-spy`, one run each |
| Pairs are followed in one compiled pass (8ac1930e). | 3.3 ms a report, then 0.6 | 60,000 receivers |

A third of `follow_feeds` had been on the first of four prefetches, which points to the TLB and not the cache. That is why fetching further ahead had gained nothing.
The earlier try at keeping a feed's rows together gave each 128, and busy feeds overflowed. Now a feed's table doubles by itself. A first version forgot addresses only by the node's clock, and a test showed that a long spool then reached the limit of addresses in view.
Batches were equal to the old ones in every tick of five simulated streams, of up to 240 s. An address may now be forgotten sooner after its 120 s.

All together, against dfd310e3, side by side on four cores at loads of 16 to 37, with the commands of the second round:

| cores | before | after | ratio |
| --- | --- | --- | --- |
| one node's share of `world` | 0.418, 0.487, 0.552 | 0.382, 0.456, 0.475 | 0.86 to 0.94 |
| one node of `growth` | 0.262, 0.281, 0.262 | 0.250, 0.246, 0.233 | 0.88 to 0.95 |

So a node that keeps up gained a tenth, and is still over twice its floor. `recv` is 24% of it, classifying 13%, following feeds 8%, encoding 8% and parsing 6%. No other line has over 3%.
Classifying is flat: its worst instruction has 8%. Parts of 48, 96 and 384 KiB were no better than 192.

The spare is still parsed. Passing over only its frames that are no positions would save about 4%, by estimate. But a jammed aircraft's frames would be lost for a second when the first node failed, and two connections promise to lose nothing.

## A fourth round: the main thread

The aims were half the cost of a frame, and a main thread well under half a core, so that a host with half of its processor keeps up. **The first is missed altogether. The main thread is at half a core, and not well under.**
In the whole `world` at 866435e2, ingest took 9.1 cores, and its busiest main thread 0.76. At 57543dea it took 10.0 and 0.51, on other hosts.

| `benchmarks.ingest`, side by side, cores | 24ade7bd | 866435e2 | now | its main thread |
| --- | --- | --- | --- | --- |
| `growth 12 once 0.4 12` | 0.184, 0.203, 0.213 | 0.181, 0.207, 0.215 | 0.182, 0.209, 0.212 | 0.160, 0.180, 0.181 |
| `world 9 once 0.4 12`, which has a whole node's sockets | | 0.352 | 0.370 | 0.279 |
| `world 18 twice 0.4 12`, which has too few in each node to share | | 0.399 | 0.408 | 0.368 |

So the threads cost a node of `world` about 5%, and the savings in Python do not show. Nor does this benchmark show [what the cluster lost since 0.6](cost-against-0.6.md). It has no peers, and few connections come and go.

That first profile gave reading 21%, classifying 10%, following feeds 9%, encoding 8%, spares 7%, holding them on the disk 6% and parsing 5%.

| change | by itself | how measured |
| --- | --- | --- |
| A second thread reads half of the sockets. | 17% of the node's time leaves the main thread. Reading costs 7 to 9% more in all, so only nodes with over 5,000 sockets do it. | `benchmarks.ingest world 9 once 0.4 12`, old and new side by side, twice; and `py-spy` |
| Entries are encoded in a thread. | 10% leaves the main thread. | the same profile |
| The plain connections' columns are mended as one comes or goes, and no longer made afresh. | That was 2% of a node of `growth`. | a profile by processor time, before |
| Reports take the feeds from the roll, and walk no list of connections. | That was 3% of such a node, and new since 0.6. | the same |
| No socket that has just given bytes is asked about a hole. | Asking was 2.8% of the node, and this spares only some of it. | `py-spy`, before |

Only the first two are large enough to see in a total. The main thread never waits for the second to start. If no core is free, it reads that half itself.

### What failed

We replayed 24 s of one node's reads, which is 1.9 million frames a second, with old and new sharing one core. Milliseconds a second:

| tried | before | after | |
| --- | --- | --- | --- |
| Classifying one part while another core follows the feeds of the last (73990153) | 143 to 151 | 170 to 182 in all, and 121 to 132 by the clock | The frames cross between caches, and each part wakes a thread. |
| The same with parts of 768 KiB | 177 to 191 | 168 to 189, and 120 to 139 | Large parts miss the cache anyway. |
| Parts of 16, 48 and 96 KiB, counting only the compiled passes | 117 | 133, 120, 117 | So one fused pass could save only the 13 of Python. |
| No branch in finding an aircraft's row, and good status frames dismissed as routine | classifying 41 | 41 | |
| A shorter loop to list the frames that name an aircraft | classifying 51 to 54 | 52 to 54 | |
| Only the first line of each bucket fetched, and all-call replies of aircraft that are not aloft dismissed | classifying 54 to 55 | 54 to 55 | |
| All of those, and routine frames dismissed in a pass with no branch (66b0954a) | classifying 46, 52, 62 | 45, 52, 64 | That pass took 130 instructions a frame, and the next had to fetch the rows again. |
| Escapes found sixteen bytes at a time (the same commit) | parsing 19 to 21 | 17 to 19 | Half a per cent of the node, for one more intrinsic. |
| Fetching one sighting ahead and the next one's key; or three sightings | following 46; 34 to 37 | 51 to 53; 33 to 36 | |
| Random byte planes sharing a Zstandard block (9fa86a03) | 95 to 98 ns a reception | 82 to 89 | Half a per cent of the node. Trying a Huffman code is most of a small block's cost. |

We guessed in turn that classifying was bound by instructions, by mispredicted branches, and by the host forbidding loads to pass stores. A small C loop ruled out the last. Each cure for the other two moved the time to the cache.
The virtual machine has no counters of cycles or misses, so we could not tell which it is.

Two threads could each take whole parts, and pass the shared tables in turn. We did not build that: they would wait for each other 200 times a second, and a starved host stops each core at different moments.

**What stands in the way.** Reading is a third of a node on one machine. It costs 6 to 9 µs a socket, mostly in misses on the kernel's own structures, and the promised second allows no fewer reads.
Intake is another third, and no part of it gave way. Half of all frames are a spare's, so only [not parsing those](spares.md#options) could approach the aim.
One waste has gone meanwhile, which was to record a third of all receptions twice, as the run at 866435e2 did with no fault. That was 4.0 million copies a second for 3.0 million, and at 57543dea it was 3.2.

## A node that has fallen behind

In that run two survivors of a cut fell behind and stayed so. With no input at all, four nodes recorded their backlogs at about a quarter of the rate that another had at the same time.
That is the share of a slow log, and we read from their profiles that their own turns had made their logs look slow.

| cause | cure |
| --- | --- |
| A backlog was cut into parcels of 7,000, each with two files and two syncs. Holding took up to 27% of a late node. | A parcel has 7,000 for each shard. |
| Up to 20,000 parcels were scanned many times a tick, for 15 to 20% of the thread. | Those not yet held are listed apart, and several scans stop early. Counting and planning still visit all. |
| Each parcel was read in a thread call of its own, and each return could wait for a sweep. | One call reads all that an entry or a sifting needs. |
| The time spent sifting counted against the log. | It does not. |
| Unused receipts came back from the shelf after every spell, and rebuilding their table took 13%. | Only those near the parcels in hand do (c7bd6c53). |
| One sifting of 400,000 after each entry capped a node at a million a second. So the earlier repair's 201 s for 200 million was that constant, and not its thread. | Up to five, until the next entry is due (3697b0f7). Not in the first 10 s, when it would outrun the receipts. |

    python -m benchmarks.backlog 100 0.3     # and 0.6

| a second, one run each, side by side | dfd310e3 | now | allowed by the pace |
| --- | --- | --- | --- |
| a backlog that must be recorded, with 30% of the thread busy | 162,000 | 300,000 | 315,000 |
| the same, with 60% | 144,000 | 240,000 | 315,000 |
| one that has all its receipts, with 40% (a script with a real disk) | 1,040,000 | 3,720,000 | |

The first four cures came together, so their shares are not known. Sifting more makes an entry start 45 ms later on average, while it lasts.

We did not let a slow log earn its share by time in place of by entry. On a narrow link that would make entries up to four times as slow, and turn live receptions into a backlog.

**What stands in the way.** The whole has not been run with these, so it is not shown that such a survivor recovers. All logs together get at most 1.26 million old receptions a second, for 12 shards, and scorers took 11 to 14 cores for 0.8 million.
What a node reads over 2.5 s late is old too. So with four or more backlogs, a node that goes on reading that late gets less than its own 330,000 a second.
