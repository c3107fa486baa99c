# Segments that any archiver can write, in 12 bytes a reception

This replaces the single author of [archive-layout.md](archive-layout.md) and the shared writing of
[archive-speed.md](archive-speed.md). Their transfer between machines, and most of their column work, stay.

## What was wrong

- **It stalled under restarts.** In a 30-minute fault run on 4-core machines the archive stood still until the disks
  filled. An author counted its wait from its own start or last attempt, and `status` used the same variable. A segment
  was also "whatever has piled up", so each failed attempt made the next one larger.
- **It did not grow.** Three archivers each kept everything, and at 2 million receptions a second they had no slack.
- **It was large.** 19.4 bytes a reception, and 24,000 files a day with no traffic at all.

## What is a unit?

A reception log holds every shard's aircraft, and a message's copies are spread over all the logs. Any small format has
to bring a message's copies and its verdict together, so somewhere the data must be shuffled.

| unit | reads of each reception entry | why not |
| --- | --- | --- |
| one log's range of entries | 1, local | A frame is stored again in each log that heard it, and verdicts keep their lists of ids: about 6 bytes more, in each copy. |
| one shard's range of ticks, as planned | 12 at growth, or 1 and a service that cuts slices | Uptimes would be in every shard's file, or need a second kind of unit. And "every reception is in exactly one unit" would rest on what the shards consumed, across resharding. |
| **a stretch of time in every log, with a part for each shard** | 1, three quarters of it remote | Kept. Each entry is in exactly one segment, by its number. One machine holds the entries, 240 MB at most, and shuffles in memory. |

Only the last was built. The first two were ruled out by the column sizes below and by counting reads.

A fixed number of ticks cannot suit both an idle cluster and a large one. So the ranges are *listed* in the catalogue
before anybody writes, by compare-and-set. That gives the fixed name that a retry needs, and lets the size follow the
traffic: a segment is due when receptions times seconds reach 1.5 million, and is cut at 20 million receptions.

We first wanted a second ledger to record who holds what. It is not needed. Archivers report their new segments on the
bus, two reports allow a trim, and the next listing carries the count. A trim is itself proof that there were two
copies, so a writer that finds its entries gone stops. Old segments need no record, since hashing says where they belong.

Every wait now runs from a time in the catalogue. `status` fails when the next segment is five minutes past a deadline
that the last one set: four times its own span, between two minutes and an hour. One fixed limit would have had to allow
an idle cluster's hour at peak too.

A retry starts its segment again. Keeping finished parts would shorten it by at most the encoding, since the entries
must be read again anyway, and we did not build that. With real processes, an archiver killed every 5 s for 170 s (34
kills, 150 receivers) left all three with all 7 segments, and every row once.

## Placement

Plain rendezvous hashing is too uneven for a young archive. Twenty minutes of growth are only 120 segments. So within
each block of 32 segments every machine gets the same set of scores, in an order of its own. A score still depends on
no other machine, so nothing extra moves.

The fullest machine over the mean, for 100 sets of names:

| machines, segments | plain: median, worst, sets over 1.3 | kept |
| --- | --- | --- |
| 6, 60 | 1.17, 1.37, 2 | 1.10, 1.23, 0 |
| 12, 120 | 1.27, 1.60, 31 | 1.13, 1.30, 0 |
| 24, 240 | 1.33, 1.73, 59 | 1.20, 1.37, 1 |
| 12, 2,880 (10 sets) | 1.06, 1.09, 0 | 1.03, 1.05, 0 |

Placing each file apart would be more even still, but the writer would then hold few of them, and send three copies in
place of two. Two copies in all would save 12 bytes sent and 12 written for each reception. We kept three, because with
two a dead machine and one bad sector lose data.

With three machines the first archiver always writes. The other two then never import Numba or Arrow, and take 40 MB
each.

## Bytes

All are for each reception, on 30 s of one shard of a live peak cluster (2.2 million rows), under zstd 3.

Only 61% of receptions are named by a verdict, since most verdicts are made before the last copy comes. We had assumed
nearly all. So a reception points at the verdict on the same *frame*, and a flag of 0.1 bytes says whether it was used.

| order of rows | `id` | `clock` | `server_time` | `receiver` | pointer | sum |
| --- | --- | --- | --- | --- | --- | --- |
| **receiver, time** | 1.11 | 3.19 | 0.60 | 0.01 | 2.38 | 7.29 |
| aircraft, receiver, time | 2.41 | 3.92 | 1.25 | 0.20 | 0.69 | 8.47 |
| receiver, aircraft, time | 2.32 | 3.67 | 1.25 | 0.01 | 0.92 | 8.17 |
| message, receiver | 2.67 | 5.22 | 1.25 | 1.10 | 0.09 | 10.33 |

We expected sorting by message to win, as it makes the pointer free. But three columns tell the time, and each is cheap
only next to the same receiver's last row.

What each change gained by itself:

| change | before | after |
| --- | --- | --- |
| verdicts' lists of ids, implied by the pointers; the engine now sorts them, or a fifth stay | 2.77 | 0.16 |
| the frame once, in the verdict, with a pointer as a row number | 3.65 | 2.38 |
| the pointer as aircraft times 256 plus a count, with aircraft numbered along bands of latitude | 2.38 | 1.75 |
| `lat`, `lon`, `time` and `resolution_km` as decimals, at the API's precision | 2.32 | 0.90 |
| `clock` as an integer in byte planes, in place of a float | 3.37 | 3.19 |
| no routes, and no order of aircraft within a tick | 0.50 | 0.01 |
| a checkpoint every 10 minutes in place of 2, though it has grown to 44 MB | 1.6 | 0.35 |
| the API's `id`, which is new | 0 | 0.15 |
| a file for each shard, which has fewer rows for each receiver (`id`, `clock`, `server_time`, `lag_s`) | 4.80 | 5.87 |

Numbering aircraft by address gave a pointer of 2.12, and by first appearance 1.91. Pages of 1,000 to 8,000 rows, in the
hope that each would get its own entropy table, gained 0.1 on the pointer and lost more elsewhere. zstd 9 gained 0.25 in
all, for three times the processor time.

Storing the API's columns in place of the engine's rows has a second gain. A field that the engine adds is archived,
exported and compared with no change here. The price is that a replay compares to the API's precision, not bit for bit.
Standbys still compare every bit.

At growth a receiver has only 33 rows in a file, so `id` costs 2.5 bytes. But a message has 31 copies, so verdicts cost
little, and the sum is the same: 11.6 without models and checkpoints, on 59 million simulated receptions.

A live peak cluster then measured 11.0 without checkpoints, of which smaller model versions gave 0.7. We feared that
two connections would double the receptions' share. They add 29%: a receiver's rows from its second log follow those
from its first, and zstd finds the repeated `clock`, `signal` and pointer.

## Processor time and the network

Encoding 30 s of peak first took 6 s on a busy machine, and now takes about 3.4 s, a third of it in Parquet's writer. In a
live archiver a quarter of the time went to the kernel, for fresh pages.

| change | for one shard's part |
| --- | --- |
| find named ids among the runs of ids, not among the ids | 230 ms to 30 |
| columns with no nulls declared so; zstd 1 and no dictionary where they gain nothing | 350 ms to 230, and 0.03 bytes more |
| frames looked up by a compiled hash table in place of Arrow's `index_in`; fields taken apart in blocks; the receptions joined into huge pages. Measured only together, side by side with the old code, six times under a load of 100 | median 1,700 ms to 1,130 for the whole part |

The archivers of a live peak cluster took 0.30 and 0.32 cores before the last of these, and 0.27 after, each on a loaded
machine. The aim was 0.2. What is left has no peak. The next steps would be to order the verdicts before their table is
made (a tenth), and to have scorers hand over their decoded slices.

Arrow's own allocator made no clear difference to the time, and kept memory that was freed.

On twelve real machines at a million receptions a second, archivers read 17.9 bytes of reception logs for each 11.9
written. By the code, reading one entry by number fetches about five large records, and planning read 48 of them for each segment, while
trimming asked every log for its ends. The listing now carries the next ids and a guess at the number of ticks, so it
reads 12, and a log is trimmed only when its floor moves. The gain is counted, and was not measured on those machines.

## Export

Two connections record a reception twice, and a relay may resend hours later. No window of time catches both rows, and a
backlog also breaks the order by server time. So `export` spreads the rows over files by aircraft, merges them there, and
spreads them again by time. It keeps the id that a verdict names, which means reading the verdicts too. That doubled its
time: 36 s against 16 s for 21 million receptions, each with the start of storage, in one run on a busy machine. It also
needs scratch room for every row, so it gained `--since` and `--until`. Those go by the time of sending, the one time on
which two connections' rows agree.

## Old verdicts

| option | outcome |
| --- | --- |
| Keep the old rules in today's engine | What we had. Every change doubled a branch. |
| Ship the old engine in the package | Thousands of lines that nobody may touch, and a second compilation. |
| Run the old `skywatch replay` on the cluster | It cannot read the new catalogue or logs. |
| **Read with today's code, and pipe each tick's input to the old release's Python** | Kept: 90 lines on the far side. It asks back for model entries, so today's code need not understand them. |

The sample of the old release found that one receiver reports some frames twice, and that the old engine named both rows.
"Each reception once" and "every id that a verdict names" conflict there, and the second wins.

`replay --sample` had a flaw that we found only by reading: near the retention it could draw a verdict whose input had been
thinned, and call it different. It now starts at the first checkpoint that needs no thinned segment.

## As built in 0.6

### How a segment is made

1. One archiver *lists* it in the catalogue, a replicated ledger. That fixes its name, and its range
   of entries in each log: each shard's next ticks, up to about the same time, and the input that they used.
2. The first of its three holders that is free writes it and syncs it.
3. The other two copy it, check it and sync it.
4. Once two have it, and every segment before it, the logs are trimmed.

Holders are chosen by rendezvous hashing on the machines' names, each in another data centre. A second attempt, by any archiver,
is the same work. So under any pattern of restarts the archive advances, as long as an archiver runs
for as long as one segment takes: by estimate 15 s from its start at peak, and 40 s for the largest.

| traffic, in receptions a second | a segment spans |
| --- | --- |
| over 600,000 | 18 to 20 million receptions, the most that one holds |
| 1,700 or more | 30 s |
| up to 200 | 90 to 120 s |
| none | an hour |

| log | an archived entry stays in it until |
| --- | --- |
| receptions, calibration, cells | every shard has a checkpoint past it, named by an archived tick, or for receptions by a listed one; and 100 more entries of each reception log stay |
| checkpoints | an archived tick names a newer one. The archive takes one every ten minutes, the last before a long stop, and any that a replay could not run up to |
| a shard's verdicts | it is also an hour old, and the dispatcher has saved its alerts |
| alerts, the registry, the catalogue | never trimmed |

The metric `skywatch_archiving_seconds` has the time spent writing and copying segments.

### Failures

| failure | result |
| --- | --- |
| an archiver or machine is down | The next in line takes its work after 7 s. New segments still get three copies if three machines are left, and those move back when it returns. Its old segments have two copies until it returns, or is replaced or removed. |
| an archiver is slow or stuck | A machine that `status` calls slow goes to the end of the line. Each next in line waits 30 s more for a segment that nobody is writing, and the first waits 60 s to copy one. After 2 minutes, a second archiver writes the oldest one too. |
| only one archiver is left | Nothing is trimmed, and the logs grow. |
| the archive is 5 minutes overdue, for any reason | `status` fails, with the age of the oldest unarchived entry. |
| a machine is added or removed | Only the copies that it gains or had move. A copy is dropped once all three holders have checked theirs. A machine that is being removed keeps and serves all of its own until the others hold their shares. |
| an archiver's disk is empty or old | It refills from the others. |
| a file is damaged | Readers check every file and use another machine's copy. Each archiver rereads its files at 32 MB/s, at its start and an hour after each pass, and mends them. |
| no machine has a sound copy | `export` and `replay` fail and name the segment. `backup`, removals and the retention wait too, until it is [given up](../docs/runbook.md). |
| a disk is full | Nothing is deleted, and the others do its work. `status` shows the days left beforehand. |

### Refilling

An archiver copies the segments that it lacks from their other holders, oldest first. `status` fails
until it has them all, because another failure would leave them on one disk. It estimates the rest
from the last hundred segments:

    archiver-c: lacks 2,760 of the archive's segments: about 220.2 GB to copy, in about 0:52:14

New segments are written, copied and trimmed behind as usual meanwhile. The bytes use the holder's
storage port, and stay off the routes that carry commits. A refill asks for less at once whenever a
megabyte takes over 0.2 s to come. The archivers of one data centre share 150 MB/s, so that its return does not fill the links.

On one machine, with TLS, a refill ran at 174 to 256 MB/s (`python -m benchmarks.archive_refill 20`,
three runs on an AMD EPYC, as of 819fe10a). At that speed a month of peak, 6 TB, takes 7 to 10 hours. Expect a third
of it on busy machines.

### Size and cost

Bytes for each reception, in one copy, with one connection a receiver. They are from `benchmarks/archive_size.py`, after
`skywatch bench peak --set duration_s=150` and `skywatch bench growth --scale 0.1 --set duration_s=95`. All is simulated.

| what | peak, at f47fcd5c | a tenth of growth, as of 30012748 |
| --- | --- | --- |
| receptions | 5.94 | 5.96 |
| verdicts | 2.60 | 0.58 |
| uptimes and model versions | 0.3 | 0.4 |
| checkpoints, at one set every ten minutes | 0.4 | 0.15 |
| all | 9.2 | 7.1 |

Checkpoints are scaled from such runs as of 30012748, in which they were still growing. So at peak one copy grows by about 165 GB a day. A receiver with no
counter takes over 2 bytes more, for its stamps. Three copies are spread over the machines: of twelve, the fullest is given
about 1.1 times the mean after twenty minutes at 2 million a second, and 1.03 after eight hours.

As of that commit, the archiver
that writes takes about 0.8 GB for a few seconds of each segment, and 0.1 GB between them. The
others take 40 to 70 MB. With no traffic, the whole cluster makes under 500 files a day.

[Performance](../docs/performance.md) times `export` and `replay`.
An export uses up to eight cores, and up to 0.4 GB for each.
A command takes 1.1 s to start, and several more if it must start a stopped cluster's storage. If a short period has a
reception that may have a twin far away in time, its shard's files are read for ten minutes on each side.
