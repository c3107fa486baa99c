# Lateness made traffic, and traffic made lateness

Growth did not hold on twelve machines: a fifth of the verdicts were late, and the servers sent 530 bytes for each
reception of 19. The suspect was a loop. A scorer that missed a slice for 250 ms read the whole entry from the log, twelve
times the bytes, and asked every server for the log's end on the way.

## Proving it

`python -m benchmarks.machines` puts six machines in network namespaces on one host, with six shards at peak's load. It
can cap what each sends to the others. If lateness makes traffic, a cap should *raise* the traffic, which nothing else
would explain. One run each; the host was overloaded in all three, so trust the bytes and not the waits.

| code | cap for each machine | sent between machines | |
| --- | --- | --- | --- |
| cb68ade | none | 58 MB/s | under 10 each, on average |
| cb68ade | 20 MB/s | 116 MB/s | Every link was full from the ninth second. Verdicts ran 25 s late, and never recovered. |
| the same run, while its scorers were stopped | 20 MB/s | 21 to 31 MB/s | So the scorers made three quarters of it. |
| fd21934 | 20 MB/s | 35 MB/s | After all scorers were stopped for 30 s, messages from 20 s later on had a p99 of 2.7 s. |

## Pull, not push

| design | why not |
| --- | --- |
| push slices, and fill gaps from the log | It is the loop. |
| push, and ask the writer to fill gaps | Two paths, and the rare one is the one that matters. |
| a subject for each shard in the stream, filtered by the server | Twelve stored messages for each entry, and the server's cost is by the message. |
| a keeper cuts slices from its replica | It works with the ingest node dead, but a dead node's log has stopped growing, so there is little to gain. |

So a scorer asks the ingest node for its slices from some entry on, and the request waits there until there is one. Live
reading, catching up and a standby's restart are one path. A reader that is 30 s behind makes two requests for what a live
one makes a hundred for, in the test, and gets the same bytes.

## The second collapse

With that, twelve 4-core machines held a million receptions a second on 15.6 cores, and collapsed at two million. The
tunnels between them cost about two cores of the four, by the packet. The engine was a quarter of a scorer. The rest was
the cost of messages: 12 logs times 24 scorers, and 12 shards times 12 gateways, five times a second.

| found | cure |
| --- | --- |
| Messages grow as logs times shards, whatever the load. | Ticks of 0.4 s beyond 16 such pairs, and 0.6 s beyond 200. That adds 0.1 s to the mean wait, and halves appends, slices and excerpts. |
| Scorers still read 27 bytes a reception as whole entries. A request that took 5 s counted as a dead node, and the test for its return was another full request. | The test is a request for nothing. A node that answers it costs one whole entry, not all. |
| Each of 24 scorers could have 1 MiB on its way from each node. That is half a second of queue, and probes and heartbeats wait behind it. | Answers of 128 KiB. Catching up still runs at about ten times the live rate, at a round trip of 60 ms. |
| Busy machines were taken for [slow ones](slow-machines.md). | |
| Each keeper probed eleven others ten times a second, and each supervisor asked them all for the time every second. | A quarter and a tenth as often. |

With these, and the calibrator's and ingest's own cures, twelve machines held 1.99 million a second for 300 s: a p99 of
1.7 s on 19.3 cores, with no process over 0.42. Skywatch had four cores of each, and the tunnels others. They sent 176 bytes a
reception, 22 of them to operators, and wrote 147. The cures went in together, and were not measured one by one.

That run showed scorers reading 8 bytes a reception of a log that holds 0.1. Each read of one entry began with a search that
downloaded several. A lane now remembers where the last read ended.

Fewer shards would also have cut messages, but
a writer would then take 0.6 cores, and could not make up a 30 s pause in 20 s.

## The roofline

Bytes for each reception at growth. Sizes are `bench`'s counts on twelve machines at half of growth. JetStream writes each
byte to its Raft log and to its stream, on three machines.

| what | size | crossings | sent | written |
| --- | --- | --- | --- | --- |
| receptions | 12 | 2 to followers, since the leader is beside the writer | 24 | 72 |
| slices | 13 | writer and standby | 26 | |
| ticks | 2.8 | 1 to the leader, 2 to followers; the standby reads its own replica | 8 | 17 |
| checkpoints | 1.4 | 3, and three local ones for each | 4 | 13 |
| excerpts for gateways | 8, uncompressed | 1 | 8 | |
| samples, and models | 2, and 0.07 | 2 calibrators, and 24 scorers | 6 | |
| the archive | 11 to 13 | reading the logs once, and 2 copies | 43 | 32 |
| in all | | | 119 | 134 |

Operators' streams are 21 more. Below this, only the standby's slices could go, by giving up the standby.

Ticks could be a seventh smaller: on a growth shard's, byte planes took the rows from 46 to 40 bytes a verdict, and splitting
ids by their log took those from 33 to 28. That is 3 bytes written a reception, and was not worth another format.

For cores, the floor is the work that is by the reception: the engine twice, reading sockets, coding entries and the archive,
and JSON. In the profile at half of growth the engine took 0.09 cores in each of 24 scorers, so about 4.3 cores at growth.

## Even traffic

JetStream puts replicas wherever there are fewest, and knows nothing of which lanes are busy. So a few machines drew the
leaders of several reception logs. Servers are now tagged so that log *i* starts on machine *i* and the next two, where its
writer and its standby also are. The tag is dropped before a lane is moved. We did not measure this alone. With it, storage
wrote within 1.31 times the mean on every machine, the archive included.
