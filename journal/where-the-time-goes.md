# Where the time goes

The main job is the whole `world`: 60,000 receivers that each feed two data centres, 3 million receptions a second, and 2,000 streams.
`skywatch bench` measures every figure here but the limits. Each is from one run.

## The machines

There were 24 virtual machines of eight cores, in three data centres 20, 40 and 80 ms apart, with 0.1% loss, TLS, BBR and 12 shards.
The one that was cut off lay between the others, so the survivors were 80 ms apart. Six machines only stored. On the rest Skywatch had four cores, and the feeders four.
Their traffic went through tunnels, in packets of up to 60,000 bytes, and `tcp_wmem` allowed 32 MB. Processors differed by up to a factor of two.

| bare, on the idle machines | |
| --- | --- |
| one TCP connection, near or at 80 ms | 1.1 to 1.3 Gbit/s |
| four, to one machine at 80 ms | 2.3 Gbit/s |
| one machine to four near ones | 5.0 to 5.2 Gbit/s |
| writing 3 GB and syncing it | 2.2 GB/s |
| free disk | 22 GB |

**The hosts were shared.** We chose the 24 of 35 that lost least time to other tenants, and stored on the quietest. Some still lost a third.

## The first table, at b1414d02

    skywatch bench world --near --set seed=60003 --set quiet_s=60 --fault cut-off --fault-after 100

**It was on time with no fault, late throughout the cut, and never caught up.** We ended the cut after 300 s, since the storing machines' disks were filling.
They were full 220 s after the repair, which ended the run. A fifth of the timed messages then had no verdict yet. None had two, and no honest aircraft was alerted.

### Phases

Seconds until half of the machines that had the trouble were through, 90%, and the last. A dash is never, in the time watched.

| phase | half | 90% | last | limit | how the limit is counted | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| start, until `status` passes | 25 | 25 | 25 | 3 | 1.5 s to load a node's code, and an election | waiting for others: storage had a leader at 10 s, and lanes at 20 |
| the cut, until a shard is on time | - | - | - | 1.5 | 1 s of silence, and a few round trips of 80 ms | waiting for slices |
| repair: replicas | 130 | 130 | 130 | 14 | 9.3 GB into each of two machines, at 5.2 Gbit/s | waiting; the last was 53% idle |
| repair: lane leaders placed | 135 | 140 | 140 | 14 | the same | waiting for the replicas |
| repair: every write taken in time | 45 | 145 | 160 | 0 | live traffic could go first | queued behind that copy |
| repair: the archive | 55 | 65 | 65 | 9 | 5 GB over two links, at 2.3 Gbit/s each | rationed, by design |
| repair: backlogs | 155 | - | - | 18 | 680 million receptions of 15 bytes, over those links | waiting for late shards; 570 million were left |
| repair: shards on time, streams current, `status` | - | - | - | 18 | the slowest of the above | waiting for slices. Lag grew by 0.5 s a second, to 130 s. |

There is no long tail. All machines waited together.

### One verdict

Mean seconds, for those around the median and for the slowest 1%. The stages are from the scorers' sample, and the last two rows from the benchmark's timed messages. The samples differ, so they do not add up.

| stage | steady: typical | slowest 1% | cut: typical | slowest 1% | repair: typical | limit |
| --- | --- | --- | --- | --- | --- | --- |
| `feed`: the feeder, and the wait for a sweep | 0.32 | 0.46 | 0.34 | 0.36 | 0.32 | 0.06, the feeder's own |
| `backlog`: until its entry ends | 0.03 | 0.05 | 0.34 | 0.37 | 0.41 | 0 |
| `log`: its commit, and the slice's way to the scorer | 0.30 | 0.45 | **7.3** | **13.9** | **49** | 0.06: a round trip to a majority, and one way; 0.12 in the cut |
| `queue`: waiting for the other logs | 0.31 | 0.30 | **4.7** | **6.9** | **11** | 0 |
| `order`: the engine's hold for further copies | 0 | **0.99** | 0.12 | 0.16 | 0.24 | a rule |
| `engine` | 0.11 | 0.13 | 0.25 | 0.25 | 0.25 | 0.04: 100,000 receptions at 400 ns |
| `commit` | 0.07 | 0.07 | 0.17 | 0.16 | 0.11 | 0.03; 0.08 in the cut |
| from its tick's start to the operator | 0.44 | 1.32 | 0.87 | 0.97 | 0.78 | 0.11: those two, and one way |
| **from transmission to the operator** | **1.39** | **3.7** | **11.8** | **42** | **44** | **0.25**; 0.35 in the cut |

### The machines' time

Percent of the cores that Skywatch could use, by Linux's own count. The tunnel's work on those cores is included.

| | computing | in the kernel | network interrupts | waiting for a disk | stolen by the host | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 18 that compute: steady; cut; repair | 42; 41; 46 | 11; 11; 14 | 3; 3; 3 | 0; 0; 0 | 9; 7; 3 | 35; 39; 34 |
| 6 that store | 9; 9; 14 | 16; 13; 20 | 4; 4; 5 | 1; 1; 2 | 7; 5; 5 | 62; 69; 54 |

| role | cores: steady; cut; repair | steady: in the kernel | threads queued for a core | busiest main thread: steady; repair | GiB: steady; repair | floor, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 18 ingest nodes | 12.6; 12.7; 15.0 | 2.8 | 1.1 | 0.73; 0.82 | 13; 21 | 4.2 |
| 36 scorers | 10.2; 9.0; 8.9 | 1.4 | 3.0 | 0.24; 0.25 | 13; 49 | 5.7 |
| 18 gateways | 7.0; 8.4; 9.2 | 1.1 | 1.1 | 0.53; 0.93 | 7; 8 | 0.6 |
| 24 archivers | 5.0; 4.3; 7.0 | 1.2 | 1.8 | 0.11; 0.24 | 6; 8 | 2.3 |
| 6 storage servers | 4.9; 4.1; 6.8 | 2.6 | 0.7 | | 7; 15 | 0.6 |
| the rest | 3.9; 4.3; 4.3 | 0.7 | 1.6 | | 13; 17 | 0.6 |
| all | 43.6; 42.7; 51.1 | 9.8 | 9.2 | | 60; 118 | 14 |

A floor is an estimate: the role's compiled kernels timed alone, plus the input and output that it cannot avoid, at 7 µs a `recv`, and 0.2, 0.3 and 0.8 ns a byte to encrypt, send and sync.

### What that says

**The machines mostly waited, so coordination comes first.** While shards were 100 s behind, their main threads were three quarters idle.

1. **A scorer has one request for slices in flight for each log,** and asks for only 128 KB once an answer is slow. In the cut a pair needs about 190 KB/s. We read this in the code, and it fits the `log` stage.
2. **Everything queues in the storage servers' routes.** In the cut each carried 100 to 150 Mbit/s over 80 ms, with 1 to 9 MB standing in its socket, which is up to 0.7 s a hop.
   For the 31 bytes a reception that were written to logs, the servers also relayed 62 of the archive, 27 of slices, 25 of training and 18 of excerpts, and served 143 of log reads. The busiest sent 2 Gbit/s.
3. **A late shard stops the archive, and so the trimming.** That turned lateness into full disks.

### The runs before it

| | cores | what happened |
| --- | --- | --- |
| 5beaca6d, on the first 24 machines given, with Linux's 4 MB `tcp_wmem` | 51 | The storing machines also had ingest nodes, writers and learners. With no fault the p99 was 16 to 41 s, and in a cut of 105 s it reached 98 s. Every message got its verdict once the load stopped, but 83 of 99,000 [got two](bugs/young-zeros-judge-twice.md), all in the first 62 s. |
| b1414d02, on the same machines, with 32 MB | 44 | Still 12 to 32 s behind with no fault. Storing machines lost 40 to 70% of their time to the host, and a round trip inside a data centre took up to 400 ms. No keeper called them slow. |

I first blamed the 4 MB window, and then the placing. Each was real, but the run was only on time once the storing machines had quiet hosts. We did not try quiet hosts with 4 MB.

Linux's count of a thread's waits for a disk, `task_delayacct`, gave hundreds of seconds a second, so the meter uses each machine's `iowait`.

## After the first changes, at 070f97ff

Scorers now size their requests for slices by need, training samples stay off the routes, and far fewer second copies are recorded. They came together, so this run cannot share out the gain.
It had seed 60004, another 24 machines, chosen from 33, and the whole cut of 600 s with 600 s after it. The storing machines kept their older archive files on a second volume of 8 GB.

| | steady | cut | repair |
| --- | --- | --- | --- |
| cores | 33.7 | 39.5 | 47.7 |
| GiB, on average | 58 | 78 | 87 |
| typical verdict; the slowest 1%, s | 1.04; 2.5 | 1.46; 11.3 | 1.38; 16.0 |
| periods of 10 s with a p99 over 5 s; the worst | none of 10; 2.7 s | 12 of 60; 14.5 s | 17 of 60; 28.7 s |
| busiest link, Gbit/s | 1.1 | 1.7 | 4.9 |

**It now outlives the cut, and catches up.** Replicas took 140 s and the archive 160. Half of the shards were on time after 40 s, 90% after 110, and the last after 260.
No verdict was missing or out of order, and no honest aircraft was alerted in 11,000 flight-hours. But 57,171 messages [got a second verdict](bugs/long-cut-judges-twice.md).

The tail had become the trouble:

- In the cut, one shard stayed 10 to 13 s late for 90 s on a quiet host, after a takeover. Its time went in `queue`.
- Two returned ingest nodes still had backlogs after 600 s, one of them 123 million receptions, so `status` never passed. Another had finished in 300 s.
- A surviving ingest node on a slow processor filled its core, fell behind and refused feeders. Matching receipts was then 30% of its time.
- The returned gateways were full, and their streams were still being caught up, seven minutes after the repair.

## The second table, at 8881da6d

    skywatch bench world --near --set seed=60005 --set quiet_s=60 --fault cut-off --fault-after 50

The same machines as for 070f97ff, and again the whole cut. Since then a late shard stopped waiting for a slow log, backlogs are sifted ahead of the shards, far writers commit larger records, and the archive is refilled after the replicas.

### Against the target

| | wanted | measured | |
| --- | --- | --- | --- |
| with no fault | 24 cores, 50 GiB | 33.5 cores, 52 GiB | missed |
| through the cut | 34 cores | 36.2, of which the survivors took about 28 | missed |
| p99 of every 10 s | 5 s | at most 4.7 s in the cut. After it, 6.5 s in the first 10 s and then at most 3.5. | missed in 1 period of 120 |
| attacks alerted in 5 s | 95% | 88% in the cut, and 91% in all. At 070f97ff it was 94% and 92%. | missed; the fall is not traced |
| busiest link | 3 Gbit/s | 4.2, then 3.0 to 3.1 for 40 s | missed |
| missing, misordered | none | none of 473,000 | met |
| doubled | none | [108](bugs/long-cut-judges-twice.md) | missed |
| false incidents | 1 in 1,000 hours | none in 10,800 | met |
| `status` after the repair | passes in 600 s | first at 271 s. It then failed 23 of 66 times, mostly for connections "yet to reach two machines". It failed in the minute before the cut too. | met, but not steadily |

### Phases

| phase | half | 90% | last | limit | how the limit is counted | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| start | 20 | 37 | 40 | 3 | as above | a gateway's registry was behind, probably with the clients' new tokens |
| the cut, until a shard is on time | 0 | 85 | 130 | 1.5 | as above | stragglers: 30 of 229,000 verdicts took over 5 s, and two in 5 s count a shard as late |
| repair: shards on time | 0 | 5 | 10 | 1.5 | an election | waiting: storage had no leader for 5 to 10 s |
| repair: replicas | 96 | 96 | 96 | 14 | as above | waiting, in JetStream's copy. One was 65% idle, and the other's host took 28%. |
| repair: lane leaders placed | 101 | 101 | 106 | 14 | the same | waiting for the replicas |
| repair: the archive | 161 | 201 | 201 | 41 | 600 s at 13 bytes a reception is 23 GB, over two links at 2.3 Gbit/s | rationed, and after the replicas |
| repair: backlogs | 201 | 271 | 271 | 36 | 200 million a node at 90 ns, in the half of a core that is free | a slow processor: its main thread took 0.79 of a core |
| repair: any problem in `status` | 101 | 246 | 271 | 41 | the slowest of the above | that machine |
| repair: streams current | 0 | 134 | - | 210 | a worldwide stream is about 34 GB behind, at 1.3 Gbit/s | more work: two worldwide streams never were, and their gateways' one thread was full |

### One verdict

| stage | steady: typical | slowest 1% | cut: typical | slowest 1% | repair: typical | limit |
| --- | --- | --- | --- | --- | --- | --- |
| `feed` | 0.29 | 0.49 | 0.31 | 0.41 | 0.26 | 0.06 |
| `backlog` | 0.03 | 0.07 | 0.04 | 0.06 | 0.03 | 0 |
| `log` | 0.15 | 0.28 | 0.26 | 0.39 | 0.18 | 0.06; 0.12 in the cut |
| `queue` | 0.22 | 0.26 | 0.32 | 0.41 | 0.23 | 0 |
| `order` | 0 | **0.94** | 0.01 | **0.95** | 0 | a rule |
| `engine` | 0.06 | 0.09 | 0.08 | 0.10 | 0.07 | 0.04 |
| `commit` | 0.07 | 0.10 | 0.13 | 0.14 | 0.08 | 0.03; 0.08 |
| from its tick's start to the operator | 0.41 | **1.44** | 0.48 | 0.78 | 0.46 | 0.11 |
| **from transmission to the operator** | **1.09** | **3.7** | **1.35** | **3.1** | **1.17** | **0.25**; 0.35 |

After the repair the slowest 1% took 3.5 s.

### The machines' time

| percent | computing | in the kernel | network interrupts | waiting for a disk | stolen by the host | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 18 that compute: steady; cut; repair | 32; 36; 39 | 9; 9; 10 | 3; 3; 3 | 0; 0; 0 | 8; 5; 5 | 48; 47; 43 |
| 6 that store | 7; 7; 8 | 13; 10; 14 | 4; 3; 4 | 1; 1; 2 | 10; 7; 11 | 65; 73; 61 |

| role | cores: steady; cut; repair | steady: in the kernel | threads queued for a core | busiest main thread: steady; repair | GiB: steady; repair | floor, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 18 ingest nodes | 9.7; 9.7; 10.1 | 2.6 | 0.8 | 0.74; 0.76 | 12; 17 | 4.2 |
| 36 scorers | 8.0; 8.3; 9.3 | 0.9 | 2.3 | 0.25; 0.27 | 13; 20 | 5.7 |
| 18 gateways | 5.2; 7.9; 8.3 | 0.8 | 0.7 | 0.42; 0.95 | 4; 6 | 0.6 |
| 6 storage servers | 3.7; 3.3; 4.5 | 1.8 | 0.4 | | 6; 10 | 0.6 |
| 24 archivers | 3.4; 2.9; 3.6 | 0.8 | 1.0 | 0.11; 0.11 | 5; 6 | 2.3 |
| the rest | 3.5; 4.1; 4.1 | 0.4 | 1.1 | | 13; 23 | 0.6 |
| all | 33.5; 36.2; 39.9 | 7.3 | 6.3 | | 52; 80 | 14 |

### Other limits

    skywatch bench world --near --set seed=60005 --set quiet_s=35 --set duration_s=165 --fault reconnect --fault-after 10

One more run at 8881da6d, on the same machines, had two faults in turn. None of its 382,000 timed messages had a wrong or missing answer.

| fault | result |
| --- | --- |
| All 2,000 streams left for 10 s, and came back at once. | Half were current in 3.4 s, 99% in 8.3 s, and all but one in 24 s. That one took 32.5 s, against a target of 30. |
| 45 s later, two storing machines 80 ms apart lost power, with their unsynced writes. They were started again after 30 s. | No 10 s had a p99 over 3.9 s, and the longest wait was 6.1 s. They were still copying replicas when the load ended, 35 s after their start. We did not check the archive. |

Not run: 5 million receptions a second, the loss of two machines that take feeders, and a data centre down with a restart elsewhere.

### What stands in the way

Cores are 2.4 times their floor, a typical verdict 4.4 times its limit, and the repair 6.6 times.

- **Ticks of 0.4 s.** A verdict waits for a sweep, for the slowest of 18 logs, and for its gateway's round: about 0.75 s of the 1.09. Shorter ticks cost a message for each of 216 pairs of log and shard.
- **Ingest reads and parses both connections.** At 070f97ff, picking frames was 31% of it, and reading sockets 21%.
- **Gateways are furthest from their floor.** Each of 18 encodes and encrypts for its own streams, and 42% of their time was in Python. They take 2.7 cores more in a cut, which we did not profile.
- **The learner never rests.** It held 1 to 2 cores, and 12 GiB after the repair.
- **One thread sifts a backlog, and one catches streams up.** That is the repair's tail.
- **JetStream's copy has no limit on its rate,** and sets the busiest link.

## On starved hosts, at dfd310e3

We ran 070f97ff's command and seed again, to ask whether messages are still judged twice, why fewer attacks were alerted in 5 s, and what the busiest nodes do.
The hosts were quiet when probed, and not under load: in the cut, six of the 24 machines lost 28 to 43% of their time, and one of those stored. The feeders on the worst fell 300 s behind.
Profiling added load for 15 s, five times. **The run failed, and showed four faults that quiet hosts had hidden.**

| | |
| --- | --- |
| cores; most GiB | 46; 125 |
| verdict p50; p99; the worst 10 s | 1.6; 14.6; 27.5 s |
| judged twice | 73,487 of 477,000, all 603 to 1,453 s late |
| with no verdict 325 s after the load ended | 213, heard only through the nodes below. Of the 147 that were fed on time, we found 146 still held or judged since, and did not trace the last. |
| attacks alerted in 5 s; in 30 s | 60%; 94% |

- **Backlogs that did not drain.** Two survivors fell behind early in the cut, and never recovered. The cut-off nodes that shared their receivers then held the first-read copies, which must be recorded.
  With the load stopped, each of the four drained only 0.1 to 0.4 million receptions a second, and 490 million were left 17 minutes after the repair. Their threads went to rebuilding the table of receipts, and to walks over up to 20,000 parcels.
- **The dispatcher filled its core** in the repair, and its duty went back and forth. Each belated run was compared with all of its aircraft's stretches. be43f4a7 indexes them.
- **The gateways' extra cores in a cut were handshakes:** 48 to 75% of each cut-off gateway, as its clients dialled again every 0.2 s. Since a24eb797 they rest longer. On the survivors, indexing alerts took 7 to 25%.
- **The learner's work was one second look,** of 857 aircraft over 170 s. It took 490 s, and found nothing.

### The share alerted in 5 s depends on one instant

Of the cut's 3,812 attacks, 1,000 are the jumps that begin with it. Here all were suspect within 1.7 s of sending, and 89% of the first suspect verdicts arrived in 5 s.
But 785 of their alerts came together, 2.7 s after the network was cut, which was itself 3 s late. So 10% were alerted in 5 s, and all in 30.

That quarter stands on the line. At 8881da6d the attacks outside the cut did well (94.7%), the share in 30 s was no worse, and the cut's first 10 s had a p99 of 4.7 s against 2.6.
About 300 late jumps would explain its 88%. That is an inference, since that run kept no row for each attack. The report now does, and times the first 5 s apart.

The fall in clean verdicts was mostly the seed: 60004 gave 97.5% in this cut and 97.9% before, and 60005 gave 96.3%.

The 95% also has no slack. Only 91 to 96% of ordinary attacks, by 100 s, had a suspect verdict on a message sent in their first 2 s, however late it came. With two hearers 62% did, and with ten or more 96%.

## The third table, at e947f567

    skywatch bench world --near --set seed=60006 --set quiet_s=60 --fault cut-off --fault-after 100

The question: with those faults mended, does the whole meet its target on a fresh seed? **It does not.**
These were another 24 machines, the quietest of 44 while all worked. Still, two of those that were cut off lost 21 to 44% of their time throughout, and one that stored lost 27% in the repair.

### Against the target

| | wanted | measured | |
| --- | --- | --- | --- |
| with no fault | 24 cores, 50 GiB | 36.4 cores, 53 GiB | missed |
| through the cut | 34 cores | 36.0, of which the survivors took 28.7 | missed |
| p99 of every 10 s | 5 s | Over it once in the cut (5.3 s), and 8 times in the repair's first 180 s (at most 6.5). | missed in 9 periods of 120 |
| attacks alerted in 5 s | 95% | 95.0% before the cut, 86% in it, and 93% after. Of its first 5 s 65% were, and of the rest 94%. | missed |
| busiest link | 3 Gbit/s | 3.1 to 3.6 for 30 s | missed |
| missing, misordered | none | none of 457,000 | met |
| doubled | none | None of those. But 17 untimed aircraft [probably had some](bugs/old-backlog-judged-again.md) afterwards. | in doubt |
| false incidents | 1 in 1,000 hours | none in 10,800 | met |
| `status` after the repair | passes in 600 s | It never did. Before the cut it passed 19 of 20 times. | missed |

| | steady | cut | repair | limit |
| --- | --- | --- | --- | --- |
| ingest nodes' cores | 9.5 | 9.9 | 10.9 | 4.2 |
| scorers' | 9.3 | 8.8 | 11.7 | 5.7 |
| gateways' | 5.8 | 6.3 | 9.3 | 0.6 |
| storage servers' | 4.3 | 3.7 | 5.4 | 0.6 |
| archivers' | 3.7 | 3.4 | 4.6 | 2.3 |
| the rest | 3.9 | 3.9 | 4.5 | 0.6 |
| all; the most in 10 s | 36.4; 38 | 36.0; 41 | 46.4; 53 | 14 |
| GiB; the most | 53; 55 | 64; 70 | 84; 95 | |
| typical verdict; the slowest 1%, s | 1.05; 2.9 | 1.36; 3.9 | 1.35; 5.3 | 0.25; 0.35 in the cut |
| percent stolen from those that compute; that store | 10; 5 | 10; 11 | 9; 11 | |

**The speed work since 8881da6d does not show in the total,** which was 33.5 cores. Hosts and seed differ, and dfd310e3 took about 41 on starved ones, so these runs cannot measure a gain of a tenth or two.
What does show: gateways take 0.5 cores more in the cut instead of 2.7, the dispatcher stays under 0.4 on average, and no survivor kept a backlog.

| seconds after the repair | half | 90% | last | limit | why the last were last |
| --- | --- | --- | --- | --- | --- |
| replicas | 161 | 161 | 161 | 14 | waiting, in JetStream's copy; 64% idle |
| the archive | 236 | 276 | 276 | 41 | rationed, and after the replicas |
| backlogs | 311 | - | - | 36 | The two starved nodes still held 320 million receptions. With the load stopped, they needed about seven minutes more. |
| streams current | 0 | 226 | - | 210 | 46 never were: two worldwide ones, and 44 that shared a gateway with one of those |

### Two more faults

    skywatch bench world --near --set seed=60006 --set quiet_s=35 --set duration_s=210 --fault reconnect --fault-after 10

The same machines, started afresh. By then one that stored lost 56% of its time, and the p99 was 22 s before any fault. None of the 396,000 timed messages had a wrong or missing answer.

| fault | result |
| --- | --- |
| All 2,000 streams left for 10 s, and came back at once. | Half were current in 4.8 s, and 99% in 53 s. Six never were. The cluster was itself late until the cut below, so this is a miss that says little of the gateways. |
| 45 s later that machine's data centre was cut off. | The p99 fell to 2.1 to 2.4 s. |
| 40 s into the cut, a storing machine elsewhere was stopped in good order, which took 2.6 s, and started at once. `machines safe` had said no. | **Late for about 20 s:** three periods had a p99 of 15.4, 12.6 and 7.5 s, and the longest wait was 25 s. Then it was 2.9 s or less. The target is to stay on time. |

### What stands in the way

Cores are 2.6 times their floor. The causes under the second table stand, but for the gateways' handshakes. These runs add:

- **Starved hosts.** A returned node with 60% of its cores hardly drains a backlog beside its live traffic. A storing machine with half makes every shard late.
- **The cut's first instant.** 99.7% of its jumps had a suspect verdict at an operator in 5 s, but a third of the alerts took 5 to 6 s. So the alerts' own failover is next.
- **A catching-up gateway is full,** at 1.0 to 1.1 cores, half of it in sending.
- **The benchmark's clients leave too soon** to judge a backlog that brings no verdicts and no `delayed`. They left with 310 million receptions waiting.

## The fourth table, from 866435e2 to fa7736ae

    skywatch bench world --near --set seed=70001 --set quiet_s=60 --fault cut-off --fault-after 100

Four runs, on seeds 70001 to 70004, with the machines, links and 12 shards as above. **We took the hosts as they came,** so processors and stolen time differ from run to run, and no gain of a tenth in cores can be read from them.
The first watched 600 s after the repair, and the others 270 to 300. From the second on, the active dispatcher was in the data centre that was cut off, and every aircraft's verdicts were counted: about 60 million messages a run.
The storing machines kept their archive on a second volume. The four took about 370 core-hours.

| run | new in it |
| --- | --- |
| 866435e2 | nothing for speed |
| 79cdbe5f | [receipts by stretch](asking-for-receipts.md), a hot standby dispatcher, [handovers](orderly-stops.md), the archive's steady refill, and [an even plan](spreading-the-work.md). A storing machine was restarted in this cut. |
| 57543dea | first copies left unjudged, [convoys](streams-behind.md), [cheaper looks](cheaper-looks.md), [steps over the bus](alerts-through-a-cut.md), and [reading on two cores](ingest-cost.md) |
| fa7736ae | [no swaps in vain](bugs/shards-swap-writers.md), cached receipts, lanes kept apart from their writers, and streams that wait for company. Its cut came at 120 s. |

### Against the target

| | wanted | 866435e2 | 79cdbe5f | 57543dea | fa7736ae |
| --- | --- | --- | --- | --- | --- |
| attacks alerted in 5 s: the cut's first 5 s; the whole cut | 93% | 94; 93 | 92; 92 | 83; 91 | 99; 93 |
| periods of 10 s with a p99 over 5 s | 0 | 23 of 130 | 10 of 97, 3 of them the restart's | 5 of 100 | 7 of 96 |
| the longest wait after a restart in the cut, s | 8.6 and 5 | | 19.6 | | |
| replicas, s | 60 | 126 | 105 | 146 | 161 |
| the archive, s | 120 | 211 | 155 | 191 | 146 |
| backlogs: half; the last, s | 72; 120 | 356; not in 600 | 140; 165 | 76; 86 | 91; 266 |
| streams current: 90%; the last, s | all in 600 | 158; not in 600 | 192; not in 270 | 204; not in 300 | not in 300; not in 300 |
| `status` passes, s | 120 | not in 600 | 200 | 226 | 221, and a backlog until 266 |
| busiest link, Gbit/s | 3 | 3.6 | 2.9 | 2.6 | 3.5 |
| most memory, GiB | 70 | 105 | 101 | 98 | 99 |
| cores with no fault | 28 | 36.5 | 37.4 | 35.2 | 34.8 |
| missing, doubled or misordered; false incidents | none | none of the timed | none | none | none |
| the most that a host stole, in any phase | | 42% | under 12% | 41%, of one that stored | 51% |

**The last run had the slowest hosts, and two things in it are untraced.** Fewer than half of its streams were counted as current in 300 s, with `delayed` in 86% of statuses against about 50% before. And its longest wait was 244 s.
It had no late period after the repair, and 14 takeovers by a quicker standby, against 44 and 27. Its replicas' first copy ended at 106 s.

At 3 Gbit/s [the limits](copying-after-a-cut.md) are 48 s for the replicas and 88 s for the archive.

### The machines' time, and one verdict

These are of the last run: steady; cut; repair.

| percent | computing | in the kernel | network interrupts | waiting for a disk | stolen by the host | idle |
| --- | --- | --- | --- | --- | --- | --- |
| 18 that compute | 32; 33; 44 | 9; 9; 11 | 3; 2; 3 | 0; 0; 0 | 10; 8; 9 | 45; 48; 33 |
| 6 that store | 14; 13; 18 | 14; 11; 17 | 3; 3; 4 | 4; 3; 5 | 10; 7; 9 | 55; 64; 47 |

| role | cores | GiB | floor, cores |
| --- | --- | --- | --- |
| ingest | 9.4; 9.5; 10.9 | 11.4; 14.6; 16.9 | 4.2 |
| scorer | 9.2; 8.5; 10.8 | 13.6; 19.0; 23.0 | 5.7 |
| gateway | 4.9; 5.6; 9.2 | 3.9; 4.6; 6.8 | 1.3 |
| storage | 4.3; 3.4; 5.4 | 6.1; 6.5; 13.1 | 1.4 |
| archiver | 3.3; 2.9; 4.5 | 5.4; 5.6; 6.8 | 2.3 |
| calibrator | 1.4; 1.3; 1.4 | 4.4; 5.5; 5.3 |  |
| learner | 0.9; 0.9; 2.0 | 2.1; 2.8; 3.7 |  |
| all, with the rest | 34.8; 33.9; 46.1 | 52.4; 64.3; 81.4 | 15 |

| seconds | typical | slowest 1% | limit |
| --- | --- | --- | --- |
| `feed` | 0.26; 0.22; 0.23 | 0.39; 0.35; 0.36 | as above |
| `backlog` | 0.03; 0.02; 0.03 | 0.02; 0.46; 2.00 | as above |
| `log` | 0.24; 0.26; 0.26 | 0.24; 0.57; 0.42 | as above |
| `queue` | 0.14; 0.21; 0.27 | 0.16; 2.16; 0.71 | as above |
| `order` | 0.00; 0.00; 0.00 | 1.08; 0.14; 0.56 | as above |
| `engine` | 0.09; 0.08; 0.09 | 0.09; 0.16; 0.20 | as above |
| `commit` | 0.08; 0.12; 0.09 | 0.11; 0.48; 0.15 | as above |
| **from transmission to the operator** | 1.12; 1.33; 1.36 | 2.95; 8.54; 3.56 | 0.25; 0.35 in the cut |

| seconds after the repair | half | 90% | last |
| --- | --- | --- | --- |
| shards on time | 0 | 150 | 150 |
| backlogs | 91 | 266 | 266 |
| replicas | 101 | 161 | 161 |
| the archive | 141 | 146 | 146 |
| any problem in `status` | 111 | 201 | 221 |
| streams current | not in 300 | not in 300 | not in 300 |

### What stands in the way

- **The replicas wait for JetStream's one window** of 4 MiB a server, and the archive and `status` wait for them. The storing machines are half idle meanwhile. [A window that the keeper sets](copying-after-a-cut.md) is next.
- **The repair's first 20 s.** In two of the first three runs, 12 or 13 ingest nodes had no write taken in time for 10 to 15 s. The likely cause is Raft's burst to the returned replicas.
- **A restart beside a lost data centre** takes the majority away for 8.6 s, and [catching up](orderly-stops.md) takes longer than that.
- **Alerts in 5 s have no slack.** Only 96 to 97% of attacks are alerted even in 30 s, and the cut adds 0.3 s to each verdict.
- **Memory** is mostly scorers, at 29 GiB, and returned storage servers, at up to 7 GiB each. Neither is traced.
- **Streams.** [Each gateway decodes every tick whole](streams-behind.md), in one process of about 1.1 cores.
- **Cores.** No role has a hot spot left that we could halve. Four rewrites of [ingest's](ingest-cost.md) failed, and [scorers'](scorer-cost.md) gained a few per cent. Only the learner fell, from 1.2 cores to 0.5.

Not run: 5 million receptions a second, a cut of 40 minutes at full size, two machines that take feeders lost together, and all 2,000 streams reconnecting.

## The fifth table

**The question.** The fourth run left alert streams stalled, a survivor starved, and replicas slow. Each has a cure that was tried on one machine only. Do they hold in the whole, and are verdicts on time while the faster copy fills links that are capped at 3 Gbit/s?

    skywatch bench world --near --set seed=70005 --set quiet_s=60 --fault cut-off --fault-after 60 --set duration_s=1020

Three runs on seeds 70005 to 70007, on the same 24 machines, which took about 260 core-hours. **Their hosts were quiet:** on average they stole 2 to 8% in the first run, and 1 to 3% in the others. So they do not test the cure for a starved survivor, and the fall in cores is not shown to be ours.
A cap is on each site's traffic to each other site, and busy machines get equal shares of it. "Wide" is [a window of 8 MiB for copies](copying-after-a-cut.md).

| | wanted | 521ae65c: wide, capped | 970463c5: wide, no cap | eccf65f7: 4 MiB, capped |
| --- | --- | --- | --- | --- |
| attacks alerted in 5 s: the cut's first 5 s; the whole cut | 93% | 91; 93 | 99; 96 | 97; 95 |
| periods of 10 s with a p99 over 5 s, of 96 | 0 | 27, all after the repair | 0 | 2, the repair's first |
| the longest wait, s | | 56 | 5.9 | 9.3 |
| share of the time that streams said `delayed` | | 51% | 3% | 12% |
| replicas, s | 60 | not in 400 | 61 | 130 |
| the archive, and `status`, s | 120 | not in 400 | 101 | 175 |
| backlogs: half; the last, s | 72; 120 | 75; 160 | 41; 71 | 50; 95 |
| streams current: 90%; the last, s | all in 600 | not in 300 | 116; not in 300 | 167; not in 300 |
| busiest link, Gbit/s | 3 | 2.5 | 3.6 | 2.7 |
| most memory, GiB | 70 | 95 | 91 | 93 |
| cores with no fault | 28 | 34.6 | 30.4 | 29.7 |
| missing, doubled or misordered, of about 60 million; false incidents | none | [4 doubled](untraced.md) | none | none |

**The wide window is twice as quick with no cap, and collapses with one,** so it was taken out. We lifted the first run's caps 203 s after the repair, and its copies still did not end. That run also had a storing host that was slow at times, which the third did not, so the window is the likely cause and not a proven one.

In the last run the typical verdict took 0.84, 1.14 and 1.00 s before, in and after the cut, and the slowest 1% took 2.6, 3.5 and 5.5 s. In the repair, computing machines were 44% idle and storing ones 68%.

### What still stands in the way

- **The copy has no rate of its own.** One fixed window is too small for a free link, or too large for a full one. The archive and `status` wait for it.
- **The repair's first 20 s.** Eleven ingest nodes had no write taken in time, and 57% of the attacks that began 5 to 20 s after it were alerted in 5 s.
- **Streams on returned gateways.** The last were not current in 300 s, and no run has watched for 600.
- **A second look** at one aircraft took 183 and 192 s in the second run.
- **Memory** is mostly [the scorers' record of judged messages](a-starved-survivor.md).
