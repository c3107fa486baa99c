# Getting rid of a cut's backlog

After a cut of ten minutes in `world`, each of six nodes holds 200 million receptions, and survivors have recorded nearly all of them. Half of the nodes took 311 s to be rid of them, and in a later run 356 s. Two, and then four, had not ended in 600 s.
The aim was 72 s for half and 120 s for the last, also on a host that has 60% of its cores. The limit was put at 36 s.

## What held it up

**I took the one sifting thread for the limit, and it was only the second.** The counters of the whole at 866435e2 showed that returned nodes *recorded* 74 to 144 million receptions each in the ten minutes, live ones included, while their hosts were 43% idle.
By my reckoning from those counters, a quarter to four fifths of a backlog had been read before the survivor's copy. It then has the reception's first time, and must be recorded. That went at the shards' pace, 1.26 million a second for all six.

Why so many? Hubs' feeds are too busy to [rest](ingest-cost.md#reading-less-often), and bring most of the copies. An idle cut-off node reads them every 0.2 s. A survivor whose thread is 75 to 93% full probably skips every other read, so half of the copies are a tick later there.
That is an inference: the run kept no receptions. The counter `skywatch_second_copies_kept` now gives the share.

Reading the code showed three cliffs too. Receipts were only in memory, so a restart of either node lost them. They were kept for only 12 minutes. And a receiver that dialled another cut-off node had its receipts sent to the wrong one. Each left a whole backlog to be recorded.

## Options

| option | verdict |
| --- | --- |
| A count and digest for each receiver and stretch, and open only what differs. | Not built. Equal digests say nothing of who read first, and 3% of first-read copies, spread over 6,667 receivers, already put some in every parcel. So every file would be opened anyway, which is most of the 150 ns that a copy costs. |
| Keep a parcel's keys beside it, and match without decoding. | Not built, for the same reason. It also takes 8 bytes more of disk a copy. |
| Read the survivors' logs. | Not built. It is 15 GB over far links, and logs are trimmed. |
| Sift in another process. | Not built. The work is all in compiled code that releases the interpreter's lock, so threads do as well. |
| One record for a run's earlier time, in place of its copies. | Not built. It would be a twentieth of the bytes, but the archive is divided by aircraft, and an export would have to find it in another shard. |
| Let a cut-off node stamp its reads later, or count only a larger difference. | Rejected. It would end the problem by weakening the promise of first times. |
| **Survivors keep receipts on disk, and the returned node asks for them as it goes, in threads.** | Kept. |
| **A copy that is kept only for its time is not judged.** | Kept. A receipt proves that the engine gets the other copy. It has the flag of a flood's excess, which every release skips, and costs the pace a twentieth. |
| **A cut-off node skips the read that a busy survivor skips,** for shared feeds that have a counter. | Kept. It is a real read less, so no time is false. With such a survivor the tests' simulation records 1.13 copies, against 1.43. |

## The design

- **A ledger.** A node files each receipt by the second in which its run was *heard*, which both nodes agree on however late either reads. It keeps a minute's in memory. Each report says from when its node holds receptions. While any is 10 s behind, or silent, receipts go to disk, unsynced.
- **Asking.** A step of sifting reads 1.7 million copies, asks every peer for those receivers' stretches, and matches. Reading, asking and matching overlap. It asks for no second twice, so a margin of 8 s for slow paths costs nothing.
- **Waiting.** A step waits for a tenth of its age, from 0.5 to 15 s. So a short stall's backlog hardly waits for a dead peer, and a long one is patient with a busy one. A peer that has not answered is left out until it reports again.
- **Live receipts are sent once,** as before, and never again.

That replaced the shelf, the queue of unsent receipts, debts, three timers and the undated format. Reports only gained fields at their end, and receipts one that 24ade7bd ignores.

A node also went through a cut of under ten minutes *in order*, unsifted and unpaced, if the survivors lagged as it returned. In the whole they do, for an election of 10 s. Peers now say how long they have run with no lag of over 20 s, and that settles it.

## What it gained

    python -m benchmarks.backlog FOLDER 600 0.5 0.05

One node of full size on two cores, with a real disk, and half of its thread taken by reading. 3% of its copies have the first time. To starve it, a real-time process took 4 ms of every 10 on each core. The host's load was 17 to 50, and each figure is one run. "After" is 6e8ef72d.

| | before | after |
| --- | --- | --- |
| 198 million are gone in | 143 s | 25 s (34 at edd78fe0) |
| the same, starved | 27 million left after 240 s | 80 s (90 at 6652f25d) |
| seconds of the node's own thread; of all cores | 15; 23 | 1.0; 25 |
| most memory, both nodes | 0.79 GiB | 0.86 GiB |
| the survivor's receipts, which also cross the link | 308 MB of memory | 183 MB of disk |
| starved: the latest commit after its entry's end | 1.55 s | 1.72 s |

With 38% of the copies read first, a cut of 200 s was gone in 22 s, as fast as entries of 500,000 allow. With no starving, ticks began at most 0.03 s late. Starved, both versions skip ticks, since reading alone then takes 83% of the thread.

What each part gave when starved, in seconds for each 66 million:

| | |
| --- | --- |
| steps of 0.8 million | 47 |
| steps of 1.7 million | 40 |
| and threads of low priority | 29 |

**I had expected threads alone to be enough.** But each step needs a turn of the event loop, and a starved node has two a second. And the sifting threads took the node's own core, which made its turns longer still.

### In the whole

With only the ledger, the asking and the unjudged copies (79cdbe5f, on quiet hosts), half of the backlogs took 140 s and the last 165, with no verdict missing or doubled. Nodes sifted 1.2 to 2.5 million a second, in steps of 0.8 million.

It showed a cost that the benchmark of one pair had hidden: **answering took 0.3 to 1 core of a survivor.** Six nodes each asked twice a second, sparse feeds' margins made every answer open several files, and each file was decompressed in pieces of 128 KB, with a wait for the interpreter's lock after each.
A survivor now keeps the last 48 files open, and decompresses 4 MB at a time. A full answer takes 21 ms alone, against 33, and most of the rest is compressing it.

Before that cure, but with the larger steps, the skipped read and the earned pace (57543dea), **half took 76 s and the last 86.** Each node kept only 0.6 to 5.5 million copies for their times, which is under 3%.
No returned node was starved on purpose in either run, and the cheaper answers have not been run in the whole.

## What it costs, and what is left

- A cut's first-read copies still pass through logs, slices and the archive. A node records at most 1.25 million a second, so one that read all 200 million first needs 160 s.
- While a peer is silent, a node that shares receivers writes about 1 byte a reception to its disk, for up to an hour. A restart loses its last 8 s of receipts.
- An old parcel waits up to a second for sifting, where receivers are shared.
- Two nodes that drain the same backlog at once both record it. Before, the slower dropped a little. Between this release and 24ade7bd, a backlog is recorded whole.
- A feed that comes over a minute late, to a node that is otherwise up to date, finds no receipts. Before they lay on the shelf for 20 minutes.
- The rig's `datacenters --machines 3 --lost 60 --uneven --world medium --seed 7302 dc2-is-cut-off` lost no reception and no first time. It broke five promises, about `lost` and a needless `delayed`, and so did the code from before this work.
  Only with this work it also had 19 late verdicts among 15,441 before the cut. Neither is traced.
- Feeds with no counter, and reads in which one connection lacks a frame, are still recorded twice.
- A cut of 40 minutes passed in the simulation, with a few receptions. At full size a node would need 20 GB of disk, and it refuses feeders once it has used half of what was free. Walking 12,000 parcels takes 6% of its thread.

Tests: tests/live/ingest/test_long_backlogs.py runs whole nodes through random cuts, with crashes, stops and freezes around the repair, feeds with no counter, and connections that stall, redial and lack frames.
It checks that every reception is recorded, has a copy that is judged, and keeps its first time. It passed on 160 fresh seeds, and on 140 more with the last change.
