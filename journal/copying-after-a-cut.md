# Copying replicas and the archive after a cut

**Problem.** After a cut of 600 s in the whole `world`, the returned data centre's replicas took 96 to 161 s, and its archive 201 to 276 s. Its storing machines were mostly idle,
and yet a link reached 3.6 Gbit/s. The aims are 60 and 120 s, at 3 Gbit/s for everything together.

The figures of the whole are from one run at 866435e2, with seed 70001: replicas in 126 s, and the archive in 211.

## What there is to copy, and the limit

| on one storing machine, just before the repair | GB |
| --- | --- |
| reception logs, back to the oldest shard's checkpoint | 6.0 |
| shards' logs, of which the cut is 3.6 | 4.5 |
| checkpoints | 2.2 |

So two returned servers need about 23 GB. The archive grew by 31 MB/s, which is 19 GB.

| MB/s into the returned data centre, in the repair's first minute | over 20 ms | over 40 ms |
| --- | --- | --- |
| storage: about 45 of live writes, and the rest copies | 163 to 235 | 142 to 167 |
| archivers | 96 to 148 | 43 to 139 |
| scorers, ingest nodes and gateways, which read the nearest replica that is current | 50 to 170 | 20 to 45 |

A link of 3 Gbit/s carries 375 MB/s. Live writes, new segments and the other readers take about 170 and 100 of that, which leaves 480 MB/s on the two.
**The limits are therefore 48 s for the replicas, and 88 s for the archive behind them.** The earlier 14 and 41 s assumed links with no cap and no other traffic.

## What JetStream's copy waits for

This is from the source of nats-server 2.15.1, and agrees with the servers' logs.

- Only a lane's leader gives a copy. Both returned servers fetch their own, so a byte can cross the link twice.
- A donor has one window, `max_outstanding_catchup`, for all its lanes and receivers. It sends while no more than that is unanswered, and it cannot be changed while the server runs.
  With our 4 MiB a donor gave about 95 MB/s over 40 ms, and 60 to 95 over 20 ms.
- A receiver copies 32 lanes at a time, in no order. The archive's catalogue, of under 1 MB, waited 43 s for its turn.
- Raft's own log is sent first, with 2 MB in flight for each lane and no common limit. That is the burst of the first two seconds.

**So the copy lasts as long as the donor that leads the most.** The four donors gave 19, 21, 34 and 64 copies of lanes, and ended after 57, 63, 75 and 122 s.
In a cut each writer brings its leaders into its own data centre, and of two servers that were equally near it took the first by name. It now takes its own home server.

I had expected stalled copies to be the cause, as they were [on slow links](refilling-a-server.md). Each returned server logged four, and lost nothing by them.

| option | outcome |
| --- | --- |
| **Even out the leaders** | Kept. By a sum at the same rates, the copy would have ended after about 70 s. It has [yet to do so](#the-whole-again). |
| A window of 8 MiB | Not run. One window serves every distance. Six servers with a fourteenth of the bytes, on quiet cores, already fill the 20 ms link to the equal of 3.5 Gbit/s with 4 MiB. |
| Let the keeper widen the window while the link has room, by sending acknowledgements of its own | Not built. The server ignores one for a lane with nothing in flight, so the keeper could not know what it had lent. Each also lowers the lag that the leader reports, by which `machines safe` counts. |
| A wide window, with the acknowledgements barred from the routes and passed on by the keeper at a set rate | Not built. It would give an exact rate, and could back off. But no replica could then be copied without a working keeper. It is the next thing to try. |
| Copy once across the link, and then from the near server | It would save two fifths of the bytes. The near server would have to lead the lane meanwhile, while it is the busiest of the six. |
| Keep 20 s of receptions before a checkpoint, in place of 100 entries | It would save a twentieth, and takes slack from a change of engine. |

### The return deposed leaders that had not leapt

Six ingest logs lost the leader of the lane in use, two seconds after the repair. They were those with only one replica in the lost data centre.
With four of five left, a writer keeps its leaders apart and never changes lanes, and [only an idle lane leaps](two-lanes.md). It now rests that lane for 8 s of each minute.

| six servers 20 to 80 ms apart, 60 lanes, a fourteenth of the bytes; two runs each, in turn | before | after |
| --- | --- | --- |
| leaders deposed at the return | 11, 11 | 4, 3 |
| copies given by the two donors at 20 ms; at 40 | 28 and 22, 32 and 18; 9 and 9, 11 and 5 | 23 and 27, 27 and 24; 8 and 9, 8 and 8 |
| healthy after, s | 31, 30 | 30, 26 |

Its writers ran on the storing machines, so its leaders were never as uneven as the whole's. Raft's 8 MB of log for each lane does not shrink with the scale either, so its times flatter.

## The archive

**It was meant to wait for the replicas, and did not.** An archiver asked the keepers once before each segment, and they take up to 3 s to say that they copy. By then each of eight had begun four segments,
and was also fetching all of the last two minutes' at once. That was the burst over 3 Gbit/s. After the replicas it had only 150 MB/s, for both links together.

Now each chunk of 1 MiB waits for the replicas, and is then paid for from a ration of 220 MB/s for its own link. A donor whose link is full seems busier, so the other link gets the next file.
In simulation, with round trips of 20 and 80 ms, both links carry 0.8 to 1.1 of their ration. New segments keep their own pace of 30 MB/s.

**Verdicts were filed apart from their receptions.** In a segment of the whole, the verdicts took 25 MB and the receptions 28, where a small cluster has 2.7 and 25.
A full segment gave every shard the same number of ticks. A late shard has fewer and longer ticks, so it ran 10 s ahead of the others, and the segment took everybody's input up to there.
Every other verdict then had to spell out its ids, and every reception its frame. Shards are now cut at the same time.

**A stand-in copied segments that their holders were about to.** It waited 30 s from the listing, and writing took 17 s on average, and copying 6. Each segment was copied 2.6 times in place of twice,
and each extra copy was dropped only after three archivers had read theirs again, which was 8% of the sampled archivers' time. A stand-in now waits 60 s. If a holder is stuck but still reports, trimming waits that much longer too.

Not chosen: letting `status` pass while a segment has three copies in two data centres. That does outlast the same failures, but it would copy nothing sooner.

## The whole again

One run each, on other seeds and hosts, and with every other role's changes too.

| | 866435e2 | 79cdbe5f | 57543dea |
| --- | --- | --- | --- |
| what it had of the above | nothing | the ration, and shards cut alike | also the leaders, and the stand-ins' wait |
| replicas, s | 126 | 105 | 146 |
| the archive, s; of them after the replicas | 211; 85 | 155; 50 | 191; 45 |
| copies given by the two donors at 20 ms; at 40 | 19 and 34; 21 and 64 | 52 and 10; 47 and 27 | 1 and 46; 36 and 63 |
| MB/s that archivers wrote with no fault; that storage relayed for them | 136; 111 | 110; 84 | 89; 63 |
| archivers' cores with no fault; storage's | 3.8; 4.5 | 3.6; 4.6 | 3.2; 4.2 |
| busiest link, Gbit/s | 3.6 | 2.9 | 2.6 |

**The archive is now near its limit once it may begin, and the replicas are not.** Even leaders did not survive ordinary faults. In the second run a donor had been restarted in the cut.
In the third, one was called slow 16 s before the repair and handed over all its lanes, and leaders do not move while a copy runs. Its neighbour then gave only 50 to 80 MB/s, with a third of its cores idle and the link half empty.

**What stands in the way is the fixed window.** It must be small enough for two donors at 20 ms, and is then a third of what one donor needs. Over 80 ms it is worse: two donors give about 105 MB/s, by a sum.
Only a window that follows the link's spare room can meet both aims, so the keeper's relay of acknowledgements is the next step.

The first 10 to 15 s after a repair are late for another reason. The busiest donor then took two cores, which is its `GOMAXPROCS`, with 70% in the kernel, and grew by 1.3 GB.
The likely cause is that it loads a block of 8 MB for every lane at once, beside Raft's burst. More threads for a machine that only stores were not tried.

In the third run a reader also reported one returned replica as damaged, on both lanes of a reception log, as their copies ended. Its keeper found no damage.
We infer that the copy had skipped records that were trimmed meanwhile, which the other returned server still showed.

## What storage's cores go on

The 143 bytes of log reads in [the first table](where-the-time-goes.md) are gone. These are MB/s through the six servers with no fault, for 4.5 cores.

| | MB/s | through sockets | needless |
| --- | --- | --- | --- |
| written to logs | 52 | 470, and 520 to disks | a third of the receptions were second copies |
| read from logs | 90 | 90 | Little. Receptions are read 1.4 times, and shards' logs 2.6, by a standby and an archiver. |
| relayed: the archive 111, excerpts 104, slices 80, reserves 23, the rest 28 | 346 | 690 | the archive's, as above |

At 0.55 ns for a byte through a socket with TLS and 1.3 for one on a disk, that traffic's floor is 1.4 cores. The 0.6 in the tables is for three replicas and no relaying.
Over half of the sockets' bytes are relayed, and only [connections between the nodes](messaging-cost.md#bulk-and-the-routes) would remove those.

Caching the ranking of servers, and counting traffic without Prometheus, would save about 6% of a scorer's Python. Neither was done: a stale ranking sends requests to a dead server.

## What the four runs' logs showed

| what `status` or the meter said | what the servers' logs say |
| --- | --- |
| The last run's replicas took 161 s. | The copies ended at 103 s. At 156 s a server that had never been away fell behind in four lanes, for one look. |
| The storage servers had no leader for 6 s. | For 1.7 to 2 s, at the return, since their own group does not leap. No write needs that leader. A leap would only move its election into the cut, so we left it. |
| Lanes had no leader at 71 and 111 s. | These were handovers, of about a second. At 63 s a slow donor was called quick, and at 66 slow again, and at 103 s the copies had ended and 33 leaders moved in 3 s. |
| Leaders were still being placed at 206 s. | The slow donor was called quick again at 192 s, and took lanes back. |
| Up to 13 ingest nodes had no write taken in time. | Six are the returned ones, in every run, until they have a connection. In the first run ten leaders were deposed, which is cured above. In the third, the other data centre's six all wrote through the one donor that led 46 copies, and there was no election. |
| A returned server held 7 GiB. | While a lane is copied, the server keeps that lane's new Raft entries in memory, up to 256 MB each. It logged 128 to 227 MB for each of the busiest. All lanes share the window, so nearly all of them end late, and 100 s of live writes are 5 GB. |

For the third run we infer the cause, and could not stage it. A server sends all its Raft messages through one queue, so live entries wait behind the first 2 MB for each lane and returned server.
`benchmarks/repair.py` has that burst at its full size, and its commits took 0.24 s at the 99th percentile.

## One lane for the cut, and the other for the repair

With a bare majority, a writer used to change lanes every 8 s so that both could leap. So each lane had half of the cut to copy, and both were written to meanwhile.
It now takes turns only for the first minute, and then keeps to its first lane. At the return it changes to the second, which has little to copy and is soon whole on all five servers.
The long copy then has no live writes to hold in memory, and the second lane has little Raft log to send at once.

This does not reach the third of the logs that keep four replicas in a cut, since their other lane's leader is far away. Nor does it help a second lane that has to wait for one of the receiver's 32 turns.

`python -m benchmarks.repair FOLDER 1 90 10000 0.0625` has all the lanes, with a sixteenth of the bytes and of the window. The writers' turns were cut to 20 s, to suit its short cut.
Each cell has three runs, in turn: the first on four cores, and the others on two, which the burst at the return overloads.

| | before | the lanes | the lanes, and twice the window |
| --- | --- | --- | --- |
| a reception log's commit in the first 10 s, p99, s | 0.24, 1.38, 2.23 | 0.23, 0.55, 0.95 | 0.18, 1.97, 1.29 |
| healthy after, s, with 4 of making sure | 29, 34, 45 | 31, 34, 36 | 24, 25, 24 |
| the most memory of any server, GiB | 1.06, 1.00, 0.95 | 0.94, 0.95, 0.95 | 1.02, 0.99, 0.98 |

So the lanes soften the burst, and copy no sooner. At this size, caches hide any gain in memory.

## A wider window, which we took out again

Commit 9cad6b23 gave clusters with five replicas in several data centres 8 MiB, and four threads. It was quicker above. With the full window on links of 150 Mbit/s it took 44 s for 35, with 13 stalled copies for 9, in one run each.
We took that for a small cost. **It was the edge of a collapse.**

The whole then ran with links of 3 Gbit/s, shared equally among the busy machines. One donor at 20 ms was slow and had handed over its lanes, so the other led them all, on about 100 MB/s.

| | the four earlier runs: 4 MiB, no cap | 8 MiB, capped |
| --- | --- | --- |
| copies that the returned servers found stalled | 6 to 46 | 2,145 |
| replicas, s | 105 to 161 | 124 from the other data centre, and over 380 from that donor |
| that donor's memory, GiB | 2.5 to 3.4 | 7.7 |
| the most on a returned server, GiB | 8.1 in the fourth | 3.8 |

**The window does not bound what is queued.** A copy that ends, or is asked for again, gives its part of the window back at once, though its bytes still wait on the route.
Once that wait passes 5 s, every copy times out and is asked for again, and each request is answered with a fresh window that nobody reads. The donor logged copies as complete that both receivers logged as stalled.
With 32 lanes on each of two servers, that offers up to 107 MB/s with 8 MiB, and 54 with 4, beside the live writes. So the queue stayed full, and lifting the cap did not drain it for another two minutes.

That sum is our inference from the server's source and its logs. The run changed the cap and the window together, so **4 MiB may collapse too, on a narrower share.** The [refill on slow links](refilling-a-server.md) that never ended looks the same.
With no cap, the wide window gave the quickest repair of any run. So it is a real gain where the links have room, and we gave it up because nothing narrows it where they have none.
[The fifth table](where-the-time-goes.md) has the figures of that run, and of one with 4 MiB under the cap.
In the capped run above, the returned servers' memory halved, but they were also taking in less, so that proves nothing for the lanes.

| also weighed | why not |
| --- | --- |
| A window for each donor, by its shortest long round trip | The slowest donor of three runs was a lone one at 20 ms, which that would leave at 4 MiB. |
| The keeper lends window by false acknowledgements, until the route has its rate | A loan cannot be taken back until that lane ends. |
| Copy less | The shards' logs must keep an hour for streams that resume, and receptions and checkpoints are already trimmed to what the archive and the scorers need. |

**What stands in the way** of 60 s is therefore not the window's size alone. The requests must be paced too: a receiver that asked a donor for only a few lanes at a time could use a wide window safely.
