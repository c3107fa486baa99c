# Each reader gets only its own rows

## The problem

Every gateway and the dispatcher followed every shard's log, and decoded every verdict. With twelve gateways the logs
crossed the network thirteen times, and a gateway with no client cost 0.15 cores. A second problem turned up while we
designed the cure: an idle cluster was to commit almost nothing, so readers could no longer take a fresh entry as the sign
that a shard is alive.

## Options

| option | why not |
| --- | --- |
| A log for each operator or gateway | More commits, each synced on three disks, and a tick would no longer be one commit. |
| A part for each operator inside the tick | The log's servers can only return whole entries. It saves decoding, and no bytes. |
| The writer pushes a message for each operator | 200 operators, 12 shards and 5 ticks are 12,000 messages a second. |
| The writer pushes a message for each gateway | The bus may lose one, and the repair reads the log. Lateness then makes traffic, which is how scorers had collapsed. |
| **Readers ask the writer** | Kept. |

Only the last was built. The others fell to the arithmetic above.

The writer keeps its last 150 committed ticks. A query names an entry and some operators, and the answer is those ticks cut down
to their rows. Nothing is lost with a message, since the reader asks again from the same entry, and nothing queues for a slow
reader. The dispatcher's query is held until a tick has news of an incident, so an alert waits for no poll. Every answer carries
the shard's watermark, which an idle writer moves without a commit. The dispatcher shows life in the same way, by a message on the bus.

The stored tick did not change, so old event ids still work. The same code cuts a tick that comes from the log.

## Lost, or only slow?

A timeout cannot tell. A short one asks a choked link for the same megabyte again and again, and a long one adds seconds to a
takeover. So the query stays open, and after 0.35 s the reader sends tiny probes. A probe's answer queues behind the real one. If it
arrives first, the query was lost, or another writer has taken over, and only then is it repeated. The log is read after 2 s of
total silence, or for entries that the writer says it lacks. Our first version ran out of probes after 3.5 s and then waited for them all to
time out, so a writer that came back after an election could go unasked for 3 s. Now the whole attempt has one limit, and starts again.

With a shard's writer killed, in three runs of a small cluster, the streams' lag peaked at 1.4 to 1.7 s and none said `delayed`. In a
run at growth on twelve machines that collapsed for other reasons, gateways still read 5.0 bytes a reception from writers, and under 1 from logs.

## What it costs

`python -m benchmarks.delivery`, on a 32-core machine at a load of 25 to 45. Cores, in two runs, of which about 0.012 a process is its
watch on the storage nodes:

| | verdicts sent a second | gateways | the busiest | writers, for answering | dispatcher |
| --- | --- | --- | --- | --- | --- |
| peak: 3 gateways, 80 streams | 39,500 | 0.28, 0.29 | 0.10 | 0.05, 0.06 | 0.015 |
| growth: 12 gateways, 400 streams | 67,000 | 0.94, 0.98 | 0.09 | 0.20, 0.20 | 0.02 |
| peak, with no client | 0 | 0.04, 0.05 | 0.02 | 0.02, 0.03 | 0.015 |

The JSON is 1.9 microseconds a verdict, or 0.075 cores at peak, and that is the floor while a library writes it. In a profile at peak it
was a third of a gateway, and sockets and waking up were a little more. Raising malloc's thresholds, to spare the page faults of a
fresh buffer each round, gained nothing.

A gateway works in rounds, so that one call encodes all shards and one write serves each client. Each length ran twice, with ticks of 0.2 s:

| round | gateways at peak | writers | mean wait that it adds |
| --- | --- | --- | --- |
| 0.1 s | 0.36, 0.33 | 0.07, 0.08 | 0.05 s |
| **0.2 s** | 0.31, 0.29 | 0.06, 0.06 | 0.1 s |
| 0.4 s | 0.25, 0.23 | 0.05, 0.05 | 0.2 s |

A round lasts as long as a tick. At growth, going from 0.2 s to 0.4 s for both took the gateways from 1.4 cores to 0.96, and the writers from
0.34 to 0.20: with twelve shards the messages cost more than the rows in them.

**Compressing answers** (96eb11c) makes them 57% smaller, which is about 6 bytes a reception at growth. It cost the writers 0.03 cores at peak
and 0.1 at growth, and saved the storage nodes up to 0.02 and 0.06, on loopback without TLS. We took it out, because a writer is the process
with least to spare. It is the first thing to try again where the network is the limit.

## Being behind

Clients that are behind queue for each shard, and one read serves all that are near each other, the rearmost first. That replaced a
cache of blocks, two budgets for encoding, and a ring of 256 MB. `python -m benchmarks.resuming`, three runs each, in microseconds of
CPU a verdict. The writer's work is included, and a live verdict costs 8.5 by the same count:

| behind by | one client | twenty |
| --- | --- | --- |
| 20 s, from the writer | 7.3 to 11.3 | 4.9 to 5.9 |
| 120 s, from the log | 19 to 25 | 5.3 to 5.8 |

The 120 s take one client 2.3 to 3.1 s, where they took 6.8 to 8.9, though half as many ticks account for some of that. Twenty take 13 to 14 s,
as they did.

So a lone client that is over 30 s behind still costs more for each verdict than a live one, since its gateway reads everyone's rows to find its
own. At growth that is 200 operators' rows, which we did not measure. The cure would be to cut the ticks on a machine that holds the log.
