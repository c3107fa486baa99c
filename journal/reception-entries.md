# Fewer bytes in a reception entry

JetStream writes each byte of an entry six times and sends it five or six, so an entry's size sets
the cost of growth. `receptions/1` transposed 48-byte records into byte planes and compressed each
shard's as one Zstandard block. It also carried every relay's cursor, 38 KB at 2,100 feeders.

## What a reception needs

We counted the information before choosing a coder. At growth a receiver has four receptions in a
tick, spread over twelve shards, so most rows of a part begin a new receiver.

| field | bytes, estimated | why |
| --- | --- | --- |
| counter | 5.3 | 44 bits for a receiver's first row in a part, 20 for each later one |
| frame | 6 to 8 | 10 bytes, shared by the copies that reach one node in one tick |
| signal, lag, receiver | 1.9 | |
| id, time, flags, connection | 0 | they count up, or are constant |

A counter could be predicted to about 2 bytes from the same receiver's last entry. We did not build
that: every reader would then need earlier entries, and an entry could no longer be read alone.

## The layout

- Ids are given by shard, then by receiver, so that each part's count up.
- A frame is stored once in a part, and later copies point back to it.
- A receiver's first counter and its later steps are separate columns, since their sizes differ.
- Each column loses its least value and its unused bits, and each byte plane is a Zstandard block of its
  own. One block for all planes has one Huffman code for random and nearly constant bytes alike.

One node's share of each scenario, positions only, 0.1 s to an entry, uptimes included. One run each:

| | `receptions/1` | `receptions/2` |
| --- | --- | --- |
| peak, 3 shards: bytes a reception | 18.8 | 12.5 |
| growth, 12 shards | 20.4 | 13.0 |
| growth, all 12 slices together | 22.3 | 13.7 |
| peak: ns to number and encode; to decode | 141; 51 | 253; 81 |
| growth | 260; 100 | 294; 111 |

That is below our estimate of 14 to 15. We did not measure the four changes apart. Entries of 0.2 s then
gave 10.7 bytes at peak, identifications included, because more copies meet in an entry.

A bit-level coder of our own would have needed no blocks. We kept to Zstandard, which was already a
dependency.

## Uptimes

The plan was to send only changes. But "still listening, and all copies are in" is itself the news, and a
reader of changes needs state that survives checkpoints, resharding and replay. Most of an uptime's
size was its start, which differs for every receiver. So an uptime now covers at most the last 16 s, and
the engine joins those that overlap. The length is nearly always 16, and takes no room. What is left
adds 0.06 bytes a reception for each further slice at growth.

## Relay cursors

They are gone, not shortened. Readers must merge [two connections](two-connections.md) anyway, and a
resend is one more connection.

## Idle

A commit costs about 16 KB of disk writes whatever its size, so three empty entries every 0.1 s were
most of what an idle cluster's ingest wrote. An empty tick is now a message on the bus. Losing one only
delays the next tick, and a replay needs only entry numbers.
