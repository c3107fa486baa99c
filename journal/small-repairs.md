# Making a data centre's repair small, and what storage costs

**Problem.** After a ten-minute cut of `world` the archive was 550 s behind, so logs stayed untrimmed and the returning replicas copied them all, at 7.5 Gbit/s.
Two more runs of the whole, with six machines storing, showed that the bytes through those six are the limit, before their cores.

## Reading

| what was wrong | change | measured |
| --- | --- | --- |
| Every seek began at a lane's tail and bisected, and each look downloads a record. | A lane remembers where it has seen entries, and a reader first tries where its own should be. | A `get` of one entry in ten downloads under 1.3 entries. It was about eight. |
| A process that had read a log once heard its notices for good, through two servers. | Only a reader that waits listens. | By count, 24 archivers heard about 4,800 notices a second. |
| A leader's notice often outran the near replica, and every poll asked all five. | The near one gets a few milliseconds, and unprompted polls stay near. | Followers' requests for each entry fell from 6.7 to 3.9, and their bytes from afar from 24 to 2%. |
| A process that was behind in 18 logs asked for 4 MiB of each. Servers dropped such connections 171 times in one repair, and the process's writes with them. | Four batches at a time for a process. | Not run at full size by itself. |

The third row is for followers in the middle and at one end. With both at the ends it was still 24%, since a notice can take a short cut: 20 and 40 ms are less than 80. The last wait is now a quarter of the longest round trip.

**A mistake.** We first stopped ranges from listening at all. A `get` of an entry that was yet to be written then only polled, and standbys loaded seconds late.

## The archive

| what was wrong | change | measured |
| --- | --- | --- |
| The planner asked about each shard in turn, read each checkpoint's tick again, and then fetched manifests. Trimming took 50 logs in turn. | All at once, with the last 512 headers remembered. Eight logs are trimmed at a time. | The whole listed a segment every 3 s, through a cut too. |
| A segment was listed only once it was 30 s old, and reception logs were trimmed to the checkpoints of the last archived one. | It is listed when it is full, and they are trimmed to those of the last listed. | About a minute less in the logs, by estimate. |
| A segment waited for its first holder, busy or dead. A computing machine's report took 42 s to lapse. The whole stood still for 45 s at its cut. | Any of the three that is free writes it, and a writer reports every 2 s. | With 8 of 24 archivers killed in the simulation, the longest wait fell from 63 to 19 s. |
| Each file was asked of the rightful holders, dead or not, and then of up to twenty others. | It is asked first of whoever reports it. | With 4 of 12 down, 25% of requests found nothing, and now under 10%. |
| A new segment was copied in one burst. | 30 MB/s, unless the archive is behind. | |
| Archivers in the returned data centre wrote segments from far replicas, and took 2.7 Gbit/s where their refill may take 1.2. | They write last while their servers copy. | Not run at full size by itself. |
| In the next run they still took up to 3.0, beside 3.2 for the replicas. New segments came on top of the ration. | Those share it, and the refill waits until the replicas are copied. | The same. |
| `first_id`, `lag_floor` and `connection` were stored as differences. | Plain, under zstd 1. | 7.46 to 6.96 bytes a row in a segment of the whole, and 18 ns of about 290. |

Preferring whoever had just given a file gained nothing, and could leave one of a refill's two donors idle.

Ten minutes after its first checkpoints, the whole's archive stood still for 50 s. The likely cause is the segment that takes all twelve. It only delays a trim, and was left.

**Letting each shard write its own minute** was not built. Planning no longer limits the archive, and a shard has only its slice, so the proof that every reception is archived would rest on the scorers.

## Writing between data centres

A record is sent only once the one before is committed, and had at most 1 MiB. With commits of 0.15 to 0.7 s that caps a log at 1.5 to 7 MB/s, and in a cut a node needs 2.5 to 5. A log's far writer now takes 4 MiB.

A commit that took over 0.41 s was also sent on the other lane, so a full link got twice as much. The whole sent 22.7 bytes a reception to its reception logs, retries included, while its disks grew by about 15 before the cut.
A far writer now waits for twice its slowest recent commit, up to 2 s. So a leader that dies amid congestion costs up to 2 s, and otherwise what it did.

    unshare --net --mount python -m benchmarks.repair FOLDER 0.22 30 900

One run of each, side by side on four busy cores. The two data centres that are left are 80 ms apart, and their entries are 1.8 MB.

| a reception entry's wait: median; p99, s | no fault | cut off | repair |
| --- | --- | --- | --- |
| before | 0.07; 0.11 | 0.26; 0.64 | 0.10; 0.77 |
| after | 0.07; 0.13 | 0.19; 0.55 | 0.11; 0.30 |

That link was never full, so it shows only the larger records. The doubling has a simulated test.

## Do checkpoints and copies need a route of their own?

With five replicas on six servers every log shares every route. But Raft has its own connection for each pair of servers, a checkpoint has one part of 1 MiB in flight, and a copy 4 MiB for each donor, on routes that no majority needs.

| a tick's commit at p99, s | a third of `world`, two runs | a fifth |
| --- | --- | --- |
| no checkpoints | 0.10, 0.11 | 0.09 |
| with all of the whole's | 0.13, 0.11 | 0.08 |
| while a data centre copies its replicas | | 0.18, and 0.34 at most |

So no route was added. A third run had 0.19 with no checkpoints and 0.11 with them, which is the noise. Our first repairs showed waits of 2.8 s, because the benchmark's keepers never saw the cut, and so no lane [leapt](two-lanes.md).

## Who works where

On 24 machines the six that store also had an ingest node, a writer, a gateway and all the learners, and their servers waited for a core as long as they ran. From 18 machines they now have only an archiver.
On fewer, a server counts as three nodes when teachers are placed. A running cluster is not rearranged, except by a reshard.

The supervisor's looks at its server's folder were a quarter of all supervisors' time, mostly for the sizes of the lanes' files. Those matter only once the server has died, and are no longer read before.

## What it did not gain

These changes are for distance and for many machines. With neither, the cost is what it was. One run each, on four cores of a busy host, with every other role's changes too:

| cores | storage | archivers | supervisor |
| --- | --- | --- | --- |
| `bench world --scale 0.04 --machines 6`, 5beaca6d | 0.43 | 0.12 | 0.08 |
| after | 0.45 | 0.10 | 0.06 |

At `growth`, three runs gave storage 1.0 to 1.1 cores, where it had 1.15, and the archivers 0.8, where d751e578 has 0.65. Segments are now listed up to 20 s sooner, so more of their work may fall within a short run. That is a guess.

On the second run's 22 million receptions and 409,000 verdicts, with its cluster up, once each:

| command | seconds | of processor | GB |
| --- | --- | --- | --- |
| `export alerts` | 1.6 | 1.4 | 0.2 |
| `export verdicts` | 5.1 | 8.1 | 2.1 |
| `export receptions` | 16.6 | 32 | 2.6 |
| `replay` of one verdict; of 1,000 | 3.6; 12.5 | 3.1; 16 | 0.3; 2.2 |
| `backup` of 276 MB; again | 3.5; 2.4 | 2.6; 2.0 | 0.3 |

None was changed. A small one is mostly its start. `export receptions` takes 1,500 ns a row, which is five times what writing the archive does, and is the furthest from its floor.

## The floor, and what stands in the way

Storage took 4.8 cores in the whole, with most second copies still recorded. `perf` gave 45% to the server, of which 7 points are copying and 10 encryption, 27% to the file system and 17% to the network.
At low load it is mostly wake-ups instead. In a later run, with all of the above and fewer second copies, storage took 3.1 to 3.9 cores and 6 GB, before a cut and in it. The archivers took 2.3 to 3.3 once they were level,
and archived a segment every 5 s throughout.

For each reception, with second copies left out, as measured at a twenty-fifth of the size:

| | bytes | at the least, ns |
| --- | --- | --- |
| logged: receptions, ticks, checkpoints | 8.2, 2.4, 2.8 | |
| written ten times: Raft's log and the lane, on five disks | 134 | 175 |
| through Raft's sockets | 120 | 65 |
| relayed, in and out: slices, training, excerpts, the archive's copies, reserves, reads | 163 | 90 |

That is **one core for `world`**, where three replicas and no relaying would take 0.4. It counts 1.3 ns for a byte on a disk, and 0.55 through a socket with TLS.

| not built | why |
| --- | --- |
| Fewer replicas for checkpoints | They are a fifth of the bytes. But after two failures a scorer with no state could not load one. |
| Connections between the nodes | They would take a third of the bytes off the six machines, and none off the routes. Every machine would need another open port. |
| Writing each byte once | JetStream has no such mode. It would take a log server of our own. |
| A limit on concurrent copies | The server's is fixed at 32 lanes. They share the window unfairly, so 41 stalled and began again in one repair. By its source, that keeps what was copied. |
| Smaller blocks | A server's heap is its blocks: 8 MB for each busy lane and 4 for its Raft log, times 1.4 for the collector, and 8 for each block read in the last 10 s. Blocks of 4 MB would save about 1 GB of the whole's 50. |

**Reception logs are trimmed only behind the slowest shard's checkpoint.** In one repair shards fell 100 s and more behind, and disks of 22 GB filled. A shard's log keeps an hour, which is 23 GB on each disk.
A machine that stores for `world` needs 100 GB for the logs alone.

A storing machine that lost 50 to 70% of its time to its host was not called slow, and kept its lanes. Keepers [now count that time](costs-of-every-process.md#a-host-that-takes-the-cores).
