# The verdict stream

## An event id is a place in every shard's log

A single time would make a shorter id, but a gateway could then send nothing past the slowest shard,
and one stalled shard would silence the rest. So the id lists an entry number for each shard. One tick
can make two events, `verdicts` and `lost`, and a connection can break between them; a flag on that
shard's number covers it.

Clients pull from a shared ring of recent ticks, and from the logs when they are further behind.
Nothing is queued for a client, so a slow one needs no overflow rule. The cost is that a client far
behind decodes every operator's verdicts to find its own: 120 s of peak took 5.1 to 7.3 s to resume, so
an hour would take about three minutes.

A stream without an id used to start at the end of what its gateway had read, which on a gateway just
thawed is long past. Asking storage for the true end would hold the stream up on a gateway that is cut
off, where it should say `delayed` at once. So it passes over ticks issued before the request came. Its
first ids still name the old place, and a client that takes one to another gateway gets those ticks.

## What `delayed` counts

It counts from what this client has been sent, not from what the gateway has. That one rule covers a
stalled shard, a gateway that is cut off or just thawed, a slow client, and a client that is ahead of
its gateway.

The limit was first 2.25 s, because the engine holds a message until 2.05 s after its sending (the
99.99th percentile of a million simulated verdicts). Then one verdict in 27 million came after 5.4 s
with no warning, in a run with a slow disk and a crash. A percentile was the wrong tool. The engine
waits 1.95 s from when it *believes* that the message was sent, and a copy can be 2 s late with nothing
to show it: its feed has no clock, or has just moved to an ingest node that has never seen its clock.
That leaves 1 s, which is now the limit. The run's records were gone, so we cannot show that this was
that verdict's history, only that the old rule allowed it.

We thought of having each shard report the oldest message that it holds. But a sound bound must assume
2 s of hidden delay for that message too, and among thousands of aircraft one is always at the end of
its wait, so it comes to the same 1 s. A calm cluster's lag is 0.1 s, and `skywatch bench` reports it.

A dead ingest node keeps `delayed` true until it returns, though other verdicts flow. Giving up on it
after a minute would read better, but a frozen node looks the same and does deliver its receptions
late. So the flag stays strict, and the console words the two cases differently.

## A sign of life every second

At peak, streams paused for 1.1 to 2.8 s after a slow disk with a power loss, and under 10% packet loss. We
suspected log writes to the slow disk, and the garbage collector. Neither showed in a gateway. A thread that sampled
the event loop's stack whenever it had not turned for 0.3 s found nine such stalls in one recovery, of up
to 1.15 s, and all were mostly in encoding verdicts.

A turn was limited to 16 ticks a shard. But a scorer that works through a backlog makes ticks ten times as
large, and each is encoded for every operator connected. The limit is now 8,000 verdicts in one turn of the
loop, for all clients together. Our first version never split a tick, and still stalled for 0.6 s, so the
unit is one operator's share of a tick. Clients that read from the logs have a second allowance, or they
would spend the first before any live client woke. In one repeat of the fault, none of the clients of a
running gateway saw a pause.

The pauses under packet loss are TCP's. A bare server, with none of our code, sent to 25 clients of each
kind for 30 s, once, through the same 10% loss. These are its pauses of over 1 s, for a quiet stream and
for one of 200 kB/s:

| a heartbeat every | TCP as it comes | with `TCP_THIN_LINEAR_TIMEOUTS` |
| --- | --- | --- |
| 0.5 s | 1 and 5 | 2 and 3 |
| 0.25 s | 1 and 2 | 0 and 0 |

The counts are small, but they agree with the arithmetic: a resend waits 0.2 s and then doubles, unless that
option is set. We took both. The cluster then had 4 pauses in about 2 minutes of loss, where it had had 4 in
25 s. Two were of 1.04 s or less, one of 1.6 s, and one ran into the client's limit of 3 s. No server can rule them out.
We nearly missed a side effect: the client and the console measure their patience with a stalled gateway in
statuses, so their counts had to double.

## Clients herd too

After an outage, clients take the first gateway that answers, and stay. One gateway with all 43 streams needs
half a core of a slow virtual machine, and half of that is encoding. If the machine has none to spare, that gateway
alone runs 1 to 2 s behind, and truly says `delayed`. This is probably the `delayed` that once came and went for 70 s.

We guessed that the gateway's reading of the logs, which takes several turns of the loop for each fetch, was
starved by long turns of client work. Two cures for that were switched on in turn, beside three busy loops: polling
less often when the loop is late, and serving only eight clients in a turn. The lag grew under both, as without them,
from 0.8 s to 10 s in 40 s, while the other two gateways stayed under 1 s at the median. It is plain lack of CPU.
Spreading the clients would cure it, but a gateway can only hang up, and cannot choose where a client goes next. We
left it. [A later look](right-of-way.md) made such a gateway serve its streams in rounds, and
[another](gateways-after-faults.md) made it hang up after all.

## JSON: the clever encoder lost

We expected Python objects to be too slow for 36,000 verdicts a second, and first built the JSON by
joining Arrow string columns (commit d13358a). Cores for three gateways, decoding included, as the
best of five passes in each of three alternating rounds, on 32 cores at a load near 60:

| encoder | peak: 3 shards, 6 ids a verdict | growth: 24 shards, 33 ids |
| --- | --- | --- |
| Arrow string columns | 0.12, 0.13, 0.21 | 0.97, 1.01, 1.16 |
| a dict for each verdict, msgspec | 0.14, 0.15, 0.15 | 0.75, 0.78, 0.92 |
| a struct for each verdict, msgspec | 0.11, 0.13, 0.15 | 0.69, 0.85, 0.85 |

The worst passes were up to twice these, so the noise is as large as the differences. But columns were
plainly no gain. A gateway's part of one tick is 90 to 400 rows, and at that size the fixed cost of
some thirty Arrow calls outweighs the objects. The Arrow version also had to assume that no text needs
escaping. We kept the structs, until a
[library's writer](gateways-after-faults.md#the-encoder) beat them.

Each tick is encoded once for all the operators connected to a gateway, to pay that fixed cost once.
With 24 shards it is still the larger part, so all shards' new ticks are now encoded in one call.

## Routing

Points are compared with every region's bounding box in one broadcast, and only the pairs that pass go
to the prepared polygons. It costs 0.02 cores at peak and 0.06 to 0.08 at growth
(`python benchmarks/delivery.py`), so we built no spatial index.
