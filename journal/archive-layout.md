# Ten bytes a reception, on two machines before any trim

The layout and the writing described here have been [replaced](archive-segments.md).

A reception is 40 bytes in memory and 19.3 in the log, where an entry is too short to hold much that
repeats. Thirty days of peak is 520 billion of them.

## Layout

The two large columns pull in opposite directions. A message's bytes are shared by its copies, which
wants rows sorted by message. A clock is predictable only from the same receiver's last, which wants
them sorted by receiver. Parquet's dictionary gives both: rows go by receiver, and `frame` is an
index into a dictionary sorted by aircraft. That works only if the copies meet, so a file spans all
the ingest nodes' logs. Ids are given out by receiver within an entry, so that they too run in order.

Bytes a row, for a million simulated peak receptions under zstd 3:

| column | kept | others tried |
| --- | --- | --- |
| `frame` | 3.65, sorted dictionary | 4.13, dictionary in order of appearance |
| `clock` | 3.20, float, split into byte planes | 3.90, deltas; 3.03, integer byte planes |
| `signal` | 0.86, dictionary | 1.21, plain |
| `lag_s` | 0.67, byte planes | 0.84, plain |
| `id` | 0.66, deltas | 0.73, byte planes |
| `server_time` | 0.31, dictionary | 0.48, byte planes; 0.37, deltas |

We expected deltas to win for clocks, but Parquet packs a block at the width of its largest, and each
change of receiver is a 44-bit step. Integer byte planes are a recent addition to Parquet, so we pay
0.17 bytes for floats, which old readers know.

Files of a million rows took 9.51 bytes a row and 570 MB of working memory on two threads. Half a
million took 9.71 and 310 MB, and we chose that. With 50,000 receivers such a file spans a quarter of a
second, and takes 10.5 bytes a row. So a file now has at least 20 rows for each receiver, and takes 9.1.

Receptions meet the aim, but are only half of the archive. The verdicts' largest column is the ids of
the receptions that they used.

## Who writes

- **Every archiver encodes for itself.** No coordination, but three times the CPU, and the files would
  differ, so one could not mend another's.
- **A fenced writer with a standby**, like the scorers. Its 1 s heartbeat suits neither a job that
  works in bursts at low priority, nor one that would lose 30 s of work at each needless takeover.
- **Compare-and-set on a ledger**, which we kept. Anyone may build the next segment, and the catalogue
  takes one. Timers make a race rare, and a race only wastes work.

A segment is copied before it is listed. In the other order, a listed segment could exist only on a
dead machine, and trimming would need a second record of who holds what. A pair of archivers would
stop all trimming whenever a machine died, so there are three.

The catalogue is searched by bisection in the ledger and never held in memory, since it gains 86,000
entries a month.

## One author could not keep up with growth

The runs on twelve machines were too short to tell, so `benchmarks/bottlenecks.py` fills real logs with
30 s of 2 million receptions a second, as slowly as it must, and then lets the archivers loose. One author
took over 30 s. The logs would have grown until the disks were full, with every other figure healthy.

| seconds to put 30 s on two shelves, on four cores shared with storage | runs |
| --- | --- |
| one author, two threads | 34.4, 31.6, 31.6 |
| five threads, files three times the size, and each log's rows sorted apart | 29.3, 35.8, 38.7, against 35.9, 35.6, 38.2 in turn with them |
| three archivers, a third of the time each | 21.6, 19.7, 21.8, 21.1 |

The second row was our first guess. On one file alone it cut 0.83 microseconds a reception to 0.40, and
in the real archiver it gained nothing but a tenth of the size. The profile has no peak to remove:
writing Parquet is a third, and the rest is reading, unpacking, sorting and hashing. One event loop also
had to read all 1.3 GB of receptions, and the copy, 8 to 10 s, began only when the writing had ended.

We had planned to split the archive by log, with a catalogue for each group. That would store a message's
bytes once in every group, and readers, retention and backups would all have to learn of groups. A split
by time has neither cost. The author asks each free archiver to write a stretch of the segment, lists all
the files in one manifest, and each shelf then fetches what it lacks, as it already did to mend itself.
Nothing that reads the archive changed. The author writes again any share that does not come back, under
other file names, so a helper can be slow, full or dead without harm.

Every archiver still receives and keeps everything, 26 MB/s at growth. We expected three machines to do
better than four shared cores. Under the full load [they did worse](cluster-bottlenecks.md), and fell behind,
until [the reading and copying were mended](archive-speed.md).

## Retention

Keeping whole segments that hold an incident would keep nearly all of them: at peak some incident is
always open. Segments are thinned to the suspect aircraft instead, which is enough because one
aircraft's verdicts never depend on another's receptions. Which later incidents need a segment is
decided by entry numbers, not by time, since a scorer can be an hour behind its input.

At first a segment kept only the aircraft that were suspect in it or later, which is all that a replay needs. But evidence runs
for 90 s, however soon its incident closes, and an export takes 30 s more after the closing. On a thinned store one incident's
export fell from 3,348 receptions to 2,897, and a short incident lost the end of its evidence. Now the suspects of two minutes on
each side count too. That goes by `through`, which follows the ticks: after an outage, many segments are listed at one time.

## The files, as of 0.6

A segment has the format `archive/3`.

| files | a row is | main columns |
| --- | --- | --- |
| `receptions-*` | one copy of a message, on one connection | `receiver`, `server_time`, `signal`; `flags` and `connection`, as below; what the views need |
| `verdicts-*` | a verdict, revision or late verdict | the API's fields but `id`, with `frame` as bytes, and `time`, `lat`, `lon` and `resolution_km` as decimals; `message` |
| `tracks-*` | a track point | the API's, and `tick` |
| `alerts-*`, `area_events-*` | an alert; an opening or ending | as in `export`, but without `operators` |
| `uptimes-*` | a span in which a receiver was listening | `receiver`, `since`, `through` |
| `unplaced-*` | a copy of another frame from an aircraft with no position | the same as the next, with `receiver`, `clock`, `signal`, `lag_s` and `flags` |
| `squitters-*` | an identification message | `server_time`; `head` and `body`, its first 4 bytes and next 7 |
| `entries-*` | one entry of a log | `log`, `number`, and as `data` whatever the tables above leave out: model versions and checkpoints whole |

A reader must know Parquet's byte-stream-split encoding, as DuckDB 2.0 and PyArrow do. Model versions hold volunteers' exact positions, so keep the archive private.
The views take `archive/2` too. They leave out release 0.1's segments, of format `archive/1`, which every command still reads.

| field | meaning |
| --- | --- |
| `server_time` | When the node read it. |
| `lag_s` | How much longer it took to arrive than its feed's fastest frames, by the receiver's own counter. |
| `connection` | Tells the receiver's connections apart. |
| `flags` | The sum of: 1 if its counter runs steadily at 12 MHz; 2 if that is a Radarcape's time of day; 4 if it came in a backlog; 8 if it is no evidence, like an MLAT result; 16 if its lag is unsure, as in a connection's first second or while a quiet feed is behind; 32 if it is not judged, as in a flood; and 64 times the number of times running, up to three, that the connection had already sent those bytes. |

`export receptions` reads ten minutes on each side of its period. Its columns `logged_ids` and `logged_times` list every row that was taken for one reception, so nothing is thrown away.
