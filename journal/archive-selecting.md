# Fewer bytes, and exports that select

This builds on [archive-segments.md](archive-segments.md). Figures are for 150 s of a live simulated peak, 31.6 million
receptions, on three cores of a busy AMD EPYC.

## Bytes

Bytes a reception in receptions and verdicts, on 60 s of one shard. Each change touches columns of its own, so each
gain is by itself.

| change | before | after |
| --- | --- | --- |
| `id`: only the start of each run, and only once for each `server_time` | 0.96 | 0.02 |
| `lag_s`: the feed's floor in its place | 1.02 | 0.17 |
| `clock`: the step from the row before, in byte planes | 3.20 | 2.72 |
| a verdict's `id`: only a late one's | 0.22 | 0.02 |
| `message`: its low byte tells the time, where it counted an aircraft's verdicts | 1.68 | 1.48 |
| verdicts in row groups of 65,536, so that one aircraft's can be read alone | | about 0.05 more |
| receptions in row groups of 600,000, for the writer's memory | | 0.055 more |
| all | 11.0 | 8.5 |

The lag took three tries. Server time less counter less lag should be constant for a feed, but the lag is rounded, so that
difference flickers by one step: 0.33 bytes. An error against each receiver's mean took 0.18, and needs a second column.
Keeping one floor for as long as any value fits all the rows takes 0.17, and is one column.

Steps of the counter had been ruled out, because Parquet's delta encoding packs a block at the width of its largest (3.47
here). Taking the steps ourselves and splitting them into planes does not have that fault.

A frame without its parity would save 0.55 more, and as byte planes 0.10. DuckDB cannot read fixed-length bytes in
planes, and a CRC in SQL is 112 steps a row, so frames stay whole. The price of the rest is that the manual's views
changed, and need window functions.

## The predictive codec

Commit b14987e8 has it, with its benchmark. It walks each aircraft's sendings, takes a sending's time from its first
hearer, and predicts every other counter from that link's rate. It replaces the columns of the receiver, the message,
the counter and the signal, and they decode exactly. Bytes, and nanoseconds to write and read, for each reception:

| traffic | Parquet | predictive |
| --- | --- | --- |
| 30 s of one shard of peak, 2.1 million receptions | 5.67; 37, 10 | 3.57; 454, 307 |
| 20 minutes of LocaRDS, 84,000 receptions by real GPS-timed receivers | 6.32; 51, 17 | 3.20; 273, 219 |

We expected real timing to pack worse, and it did not. But those receivers all have GPS clocks, and no real recording
with free-running ones was at hand. It was not tuned: an earlier sketch had 2.45 for the first row.

It would take a reception from 8.5 bytes to about 6.4. In an object store at $23 a TB-month that saves about $26 a month at
peak, and about ten times that at growth. Against it: DuckDB could not read old segments, a scan of those columns would be 13 to 30 times
slower, and every segment would be fetched and written a second time, when the store has the only copy. So it was taken
out. On three disks at growth the saving is thousands of dollars, but an object store saves more there.

The LocaRDS data is by Schäfer, Strohmeier, Leonardi and Lenders, and the OpenSky Network.

## Selecting

One second of receptions took as long as all of them, because a reception's twin on another connection may be dated ten
minutes away, and so twenty minutes were spilled to disk.

| option | outcome |
| --- | --- |
| Filter each part before it is spilled | Still reads twenty minutes, so it is slower on any longer store than the benchmark's. |
| An index of each part's counters, by receiver | Not built. Exact for counters, but about 0.3 bytes a reception at growth, and no help without one. |
| **Read 8 s each side, and the ten minutes only for aircraft in doubt** | Kept. A copy that is dated late has no verdict of about its own time. In 10 s of peak one reception of 2 million was in doubt. |

The export no longer builds verdicts' tables to learn which ids they name: the flag `used` says so. Its sort of four keys
in Arrow took 290 ns a row, and is now a radix sort on two with the short bursts put in order afterwards, at under 60.
Handing Parquet the receivers as a dictionary took writing from 170 ns to 100. Keeping freed memory took a quarter off
the whole. The files are equal to the old export's, row for row.

An export of everything still passes over the rows five times, through two sets of temporary files. Spilling once, by time, and
taking out only the rows with equal keys would halve that for one connection a receiver, and gain nothing for two. It was not built.

Evidence read and decoded every tick of two minutes from the log, which keeps an hour. It now takes from the archive all
that is there, with no receptions and only the row group of its aircraft.

An operator's export runs in a process of its own, as a replay does. The archive does not keep who was sent each
verdict, so it goes by the region of today.

| seconds, with the cluster running | before | after | aim |
| --- | --- | --- | --- |
| one second of receptions | 22 | 3.6, 4.0, 5.0; 6.5 to 10 just after a start | 2 |
| all of them | 33, of which about 7 started storage | 15, 16, 18, 19 | 7 |
| one incident's | not possible | 2.3, and 4.0 just after a start | 2 |
| all verdicts | 10.5 | 7.6 | |
| evidence | 0.39 to 1.04 | 0.20 to 0.43 | 0.15 |

The machine's load moved between 20 and 70, and the old and new stores were two runs of one scenario, so trust only
large differences.

### A second pass

On 16 million receptions and three busy cores, two fifths of an export's processor time was the kernel's, mostly in giving it fresh pages.

| change, one after another | all receptions | the kernel's share, in seconds |
| --- | --- | --- |
| before | 14.2 s | 9.5 |
| one heap for all threads and for Arrow, which never gives memory back | 11.3 | 5.5 |
| threads deal and write the temporary files, and another compresses | 8.6, 8.2 | 3.0 |

The files are equal row for row. Asking for huge pages for the whole heap gained nothing. One second's export took 3.8 s before and 2.9 to 5.0 after, and one aircraft's 2.4 and 2.1, so no gain shows through the noise.
Their floor is 1.1 s of imports, 0.2 to connect, and 0.6 to decode a part, which is sorted by receiver and so must be read whole.

Evidence took 0.23 to 0.4 s and was left alone. A fifth of it is Parquet, and most of the rest seems to be fetching and opening ticks that are not yet archived. Only an index of those by aircraft would halve it.

### A long store

A backlog can put a reception in any later segment, so a selection read the manifest of every one. We lengthened a real store with copies of a manifest, and timed the search for one second, from a local folder:

| segments | every manifest | by blocks |
| --- | --- | --- |
| 9 | 0.08 to 0.11 s | 0.09 to 0.10 |
| 70 | 0.12 to 0.14 | 0.11 to 0.13 |
| 700 | 0.31 to 0.33 | 0.18 to 0.19 |
| 7,000, or 2.4 days | 2.1 to 2.3 | 0.32 to 0.41 |

Ten times the length hid the fault, but a month would have taken 25 s, and far longer from an object store. Stopping some hours after the period would lose late data without a word.
So the catalogue notes the earliest time in each block of 128 segments, and a search reads one entry a block: 675 for a month. It still reads the manifests of up to two blocks, and of any with a backlog of its time.
A block in which a manifest could not be read, or which an earlier release listed, is always searched.

## The writer's memory

One part of peak took 970 MB at most, of which 350 were the libraries and the segment's entries. Writing receptions in row
groups, filling one array in place of joining many, and tabulating verdicts 40 ticks at a time brought that to 770 to 805. They were
measured only together. The aim of 0.2 GiB is below what the entries and libraries take, so it needs shorter segments, or entries read
again for each shard. Neither was built. The archivers took 0.16 cores at peak before the new columns and 0.20 after, in one run each.
