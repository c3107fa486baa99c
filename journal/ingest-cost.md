# Where an ingest node's time goes

The aims were 2 cores for all of ingest at growth, down from about 3, and half as many at peak. One node of growth got about a quarter cheaper. Peak hardly changed.

`python -m benchmarks.ingest growth 12 once 0.4` runs one node with 4,167 connections, and 168,000 receptions a second among 1.2 million frames. `perf` put 42% of it in compiled code,
36% in Linux and 9% in Python. Nearly all of Linux's part is `recv`, and almost half of that sends the acknowledgement, which on loopback also runs the feeder's side.

## The roofline

A read costs 5 to 6 µs, nearly all of it within TCP, so batching system calls cannot help. Only fewer reads can. The floor is one read of each socket for each entry, and each pass over frames that are
already in the cache. Milliseconds a second, one run each, at loads of 50 to 76 on 32 cores:

| | before | after | floor | by |
| --- | --- | --- | --- | --- |
| reading | 116 | 63 to 70 | 58 | Steady feeds skip a read. |
| parsing | 34 to 62 | 30 | 20, timed alone | A sweep goes through intake 192 KiB at a time. |
| classifying | 33 | 30 | 17, timed alone | |
| following feeds | 50 | 37 | | Fetching a sighting twice as far ahead, with its neighbour. |
| picking | 15 | 12 | | |
| numbering and encoding | 32 | 27 | | Unchanged code, so this is the noise. |
| the report to peers | 15 | 5 to 7 | | It walked every connection six times a second. The list is now kept. |
| the whole node | 329 | 251 | about 200, if the rest stays | |

Side by side on the same cores, parsing in parts alone took a node from 282 to 251. Parsing varied more between runs than anything else, so that gain may be under half as large.

## Reading less often

A large cluster commits every 0.4 or 0.6 s, so a read just before the entry's own brings nothing sooner. But a feed with no counter is dated by when it was read. So only a feed with a proven counter,
a recent prompt frame and a moderate rate skips that read. Its dates moved by under 20 ms in our tests, and by 31 ms for a quiet feed that flushes twice a second. No entry ends later. The last sweep
has more to parse, which should add about 20 ms at growth. We did not measure that in alerts.

Skipping two reads of three would save about 1.4 more cores in `world`, by arithmetic. But a frame could then be over a second old before it reached a disk, and a crash may cost only the last second.

## Fewer entries at peak

Peak commits every 0.2 s, so it has no read to skip. We tried 0.4, by changing `_TICKS_S` at b548d205. One run each, on four busy cores:

    skywatch bench peak --scale 0.5 --set other_frames=6 --set seed=5105 --set quiet_s=25 --set duration_s=90 --set attacks_per_minute=300 --set attack_s=15

| an entry every | cores | ingest | storage | scorers | verdict p50; p99, s | onset to alert, median of 101 | alerted in 2 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **0.2 s** | 1.44 | 0.20 | 0.26 | 0.52 | 0.32; 1.85 | 1.88 s | 61% |
| 0.4 s | 1.36 | 0.19 | 0.25 | 0.48 | 0.52; 2.14 | 2.05 s | 42% |

We had expected storage to go by entries, and nearly halve. Six per cent of the cores is not worth 0.17 s on every alert.

## What failed

Parsing Beast by 64-bit words (03e000d5) took 15.7 ns a frame alone, against 17.2, and gained nothing in the node. The time seems to go on memory and on mispredicted frame lengths. We took it out.
