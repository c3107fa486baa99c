# Where the cluster's bottlenecks were

## How it is measured

`skywatch bench` feeds the simulator over real Beast connections, open loop, and runs real operator clients. Keeping
every verdict of an hour would take gigabytes, so it times every message of a share of the aircraft. The load, the
clients and the meter each leave a table, and a report joins them, so they can run on different machines.

Its first report had two faults of its own. It timed an `opened` alert for operators whose region the aircraft entered
a minute later, which gave a p99 of 44 s that no operator would have called late. And it stopped excusing messages
heard only through a frozen machine after 20 s, though the freeze lasted 25.

## Peak had no bottleneck

The first run held 205,000 receptions a second on 4.65 cores, against a target of 6. We had expected to fight the cost
of socket reads, JSON and the calibrator, and each was under 0.6 cores. So we changed nothing for speed at peak, and
three alternating runs against the baseline show none gained: 3.85, 3.87 and 3.95 cores then, and 3.86, 3.97 and 4.65
later, the last on a disturbed host.

## Ten times the peak: the gateways collapsed

The first run on twelve machines had 36 ingest nodes, 12 shards and 12 gateways. Ingest and storage took it. The
scorers mostly kept up, with stalls of 2 to 3.5 s. But 142,074 of 265,561 timed verdicts never reached a client.

It was a loop. A client leaves a gateway that reports a stall of 2 s. A shard's stall shows on every gateway, so all
200 clients moved at once, and again a second later. Each arrival cost a TLS handshake and the encoding of its missed
ticks one at a time. That kept the gateways stalled after the shard had recovered.

We took that for a problem of size, until the same thing happened at peak. A long run on a shared machine was starved
of processors for some seconds, and its gateways were still thrashing 13 minutes later. There the clients had fallen
behind the gateway's 15 s of memory, so each read the shard logs for itself, 4 MB at a request. The storage server
dropped the gateway as a slow consumer at 64 MB, and the live feed went down with that connection.

| change | effect |
| --- | --- |
| A client stays three times as long whenever moving did not help | A stall of the whole cluster moves it after 1, 2 and 5 s, not every second. |
| A gateway encodes all of a client's pending ticks in one call | The fixed cost is paid once, not once for each tick of each shard. |
| Clients that resume share blocks of the logs, three reads at a time | Twenty clients resume 120 s of peak in 30 to 36 s. Before, they had not finished after about 150 s. |

## The garbage collector

One tick in a small test took 0.5 s for no reason. We guessed at a late compilation, and counted signatures: there was
none. It was Python's collector. A full collection walks everything that Numba has loaded, and took 0.35 to 0.42 s on
a busy machine. In the gateways it also took more than half of the time spent on JSON, since each verdict's list of
receptions counts towards the next collection. Nodes now freeze the heap once started, and collect less often.

| microseconds to encode a verdict | 6 receptions | 33 |
| --- | --- | --- |
| as it was | 10.9 | 8.9 |
| heap frozen | 4.6 | 5.7 |
| and a threshold of 20,000 | 3.4 | 4.9 |

Such a pause did further harm in a large cluster. A scorer that had heard no slice for 0.25 s fetched the whole entry
from the log, twelve times the bytes, from every ingest node at once. It now looks once more for the slice first.

## Fewer nodes

The sizing gave a node to every 1,400 receivers, which suits peak, where three of each are wanted anyway. At growth the
36 ingest nodes ran at 13% of a core each, while the slices that they send grow with ingest nodes times shards, and
every gateway reads every verdict. Large clusters now get 24 ingest nodes, 12 shards and 4 gateways. Every scorer also
downloads each version of the cells, which came every few seconds at first, so the learner now paces them by size.

With all of these together the same load took 30 cores in place of 46, and the gateways 2 in place of 10. They were not
measured one by one on twelve machines.

## Then the bottleneck was the test

That second run still had a p99 of 54 s, with no operator told `delayed`. Verdicts were reaching clients within
seconds of being issued, so we suspected the ingest nodes' accept queues. The kernel's counters cleared those, and
showed instead 1.5 million retransmissions on each load machine: their tunnels could not carry 12,500 feeders each. Some
connections were starved for a minute. When they delivered, their copies were older than the engine remembers, and
took a second `seq`, which the report had timed in place of the first. It now counts those apart. With nine load
machines the p99 was 1.3 s.

## Changing the number of shards

From 12 shards to 6 at growth, most new shards were still loading after 77 s. Each ran its share of all twelve old
logs again, and read all their input each time. But shards divide a hash's range evenly, so a new one overlaps only
two or three old ones, and now reads only those. At peak, going from 3 to 4 pauses verdicts for 11 to 13 s.

## A wrong answer that only size showed

That first large run alerted 39 honest aircraft. A few connections had delivered their first minute of frames in one burst. The old messages paired with fresh ones, decoded a zone
away, and passed for a jump. The engine now takes no evidence from messages that arrive in such a hurry.

## Memory: every node stayed the size of its worst moment

Memory grew from 6.5 to 8.4 GiB in 40 minutes at peak, in steps, on a machine that kept stalling. We blamed the engine's
pools, which never shrank. But ten quiet minutes at half of peak, read process by process, showed most of the waste
elsewhere. An active scorer took 120 MiB more than its standby, which runs the same engine: the copies made for a
checkpoint were freed, and glibc kept them, in a heap for each thread. Arrow kept its own heap, and Go let storage's
grow to twice what it held.

| MiB for one node, at half of peak | before | after |
| --- | --- | --- |
| active scorer | 330 to 380 | 180 to 270 |
| the archive's author | 320 to 485 | 110 to 230 |
| storage | 330 to 600 | 180 to 290 |
| the whole cluster | 4,700 | 3,300 |

Nodes now have one heap, which Arrow uses too, and trim it every 3 s. Storage collects at 40% growth. Processor time did
not change: 2.21 cores before, and 2.14 and 2.24 after. The changes were measured together, not one by one.

One thing did look like a leak: the keepers gained 3 MiB every ten minutes. Raising the collector's threshold had made
full collections so rare that cyclic garbage piled up. With the heap frozen they are cheap, so a node makes one a minute.

The engine's pools now shrink too. An hour at peak went from 4.47 to 4.59 GiB. The dispatcher and the gateways gained
about 10 MiB each, which we put down to the recent alerts that they keep, up to 5,000 for each operator. A 60 s backlog
touches 7.3 GiB and gives it all back, where it had reached 9.4. Half of that rise is in the gateways, whose ring counts
ticks' bytes but not their JSON.

## Five messages in a million with no verdict

The benchmark times one aircraft in eight, so it gave too few cases. Running every message of peak through the offline
pipeline gave 1, 3, 0, 38 and 0 of 2.3 million, by seed, and we printed each one's neighbours with their copies. We had
expected slow feeds. Those that we read were all of two aircraft sharing an address.

- A message within 0.8 s of the last is taken to have nothing before it, which is false of two transmitters. One was
  given its place, waited for a second witness, and shut out the other's earlier message meanwhile.
- The test of order by place decoded a message against whichever track was newest, the other aircraft's.

With both mended, those three seeds and three fresh ones lose none of 16 million. The cluster lost 6 of 1.5 million, for
the reasons in [the performance page](../docs/performance.md). Two of those were written in time, but read 0.8 s later,
probably because ingest takes only 32 KiB from a connection in a sweep. The benchmark excuses a message by when it was
written, and so is stricter than the promise.

## Processor time has no peak left

At half of peak, no function of a gateway, scorer, ingest node or dispatcher takes over 0.08 cores, and the largest are
the sockets' reads, the engine and JSON. Twenty clients resuming spend their time on JSON and on the tables behind it,
in proportion to the verdicts sent. So we changed none of them. Four cores now hold 321,000 receptions a second, where
the baseline held 212,000 in one run of two. That gain is the engine's ([engine-speed.md](engine-speed.md)), and perhaps
the smaller heaps'.

## Still open: growth for longer than two minutes

The earlier runs at growth lasted under two minutes, and hid two faults.

The archive falls behind. One author could not keep up even alone, so [three now share each
segment](archive-layout.md), which takes 21 s for 30 on four idle cores. On real machines that are also carrying the load
it was not enough:

| machines | files copied at once | the first three segments: writing | copying |
| --- | --- | --- | --- |
| 10 | 1 | 53 s | 69 s |
| 12 | 4 | 74 s | 50 s |

In the second run those segments held about a minute of traffic. We did not keep the four files at once, since it did not
cure this and the two runs differ in more than that. Archivers run at low priority, and these machines spend much of
their time on tunnels. In both runs a stand-in also took the slow author for dead and began a rival segment, which takes
helpers away when they are most needed. [Both have since been mended](archive-speed.md).

And in both runs verdicts fell over 10 s behind in the second minute, then recovered. We suspected the first large
segment, the rival, the learner's cells, the calibrator and the load's own machines. So we made three runs of 150 s on
twelve fresh machines, and read every process's time and every node's metrics each 2 s. The source differed only in how
ingest closes its port. **The stall did not come back:** the p99 was 1.5 to 1.7 s.
From 40 s on, no active scorer was seen over 1.0 s behind, and no client
was told of a lag over 1.5 s.

| suspect | what we saw |
| --- | --- |
| archivers | With them paused, the p99 of each 10 s from 40 to 100 s was 1.5 to 1.7 s. With them running, it was 1.6 to 1.8 s. |
| rivals | Woken together at 100 s, all three began a segment of the whole backlog, and took 4.5 cores. The p99 was 1.4 to 2.0 s. |
| four files at once | The best of the three runs. |
| cells | Their log grew by 0.06 MB/s, in one sample of 15 s in the first minute. |
| calibrators | Each took 0.5 to 1.2 cores, and verdicts kept up. |
| the load | Six machines made it, each under half busy, and it was never over 0.06 s late. |

So none of these was enough on these machines, which does not clear them on slower ones. We have no such recording of
the runs that stalled. Two things here had little room, and are now the suspects:

- Each machine's tunnel took 0.6 to 0.9 cores, while the busiest machine used 7 of its 8.
- Sending is uneven. With the archivers paused, one machine sent 140 to 165 MB/s and the others under 60. In the third
  run, the three that sent most were the three replicas of the calibration log. It grew by 2 MB/s, and each of 24
  scorers reads all of it. We did not count bytes by log, and the replicas fall on other machines at each new start.

Our guess is that a slow machine which also drew that traffic fell behind, and held up the shards that read its logs.
The test would be to cap the bandwidth of a calibration replica, then of another machine.

The archive's fault did come back. Unchanged, the author took 45 s to write about 40 s of traffic, and was still waiting
for the copies 52 s later. A stand-in had begun a rival segment by then, as one did in the run with four files at once.
