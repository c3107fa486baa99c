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
escaping. We kept the structs.

Each tick is encoded once for all the operators connected to a gateway, to pay that fixed cost once.
With 24 shards it is still the larger part, so all shards' new ticks are now encoded in one call.

## Routing

Points are compared with every region's bounding box in one broadcast, and only the pairs that pass go
to the prepared polygons. It costs 0.02 cores at peak and 0.06 to 0.08 at growth
(`python benchmarks/delivery.py`), so we built no spatial index.
