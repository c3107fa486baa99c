# Ten bytes a reception, on two machines before any trim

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
million took 9.71 and 310 MB, and we chose that. With ten times the receivers a file will span a tenth
of the time, and clocks will compress worse. We have not measured it.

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

## Retention

Keeping whole segments that hold an incident would keep nearly all of them: at peak some incident is
always open. Segments are thinned to the suspect aircraft instead, which is enough because one
aircraft's verdicts never depend on another's receptions. Which later incidents need a segment is
decided by entry numbers, not by time, since a scorer can be an hour behind its input.
