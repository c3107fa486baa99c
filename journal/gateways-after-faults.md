# Gateways after a fault

At peak on 4-core machines, verdicts were late for 100 s after a 75 s freeze, and `status` stayed false for over 95 s
after an old disk. On 8 cores they were late for 53 s after a 50 Mbit/s cap. We lined up each scorer's lag, each
process's CPU and the streams of each gateway, from the [fault checks'](fault-checks.md) own record.

## Where the time went

| miss | the record showed |
| --- | --- |
| the freeze | The shards were on time from 30 s on. One gateway had 42 streams, and stayed 45 s behind on half a core. |
| the cap | The shards were on time throughout the recovery. 25 clients had stayed on the capped gateway, and got almost nothing. It then took a whole core for 50 s. |
| two full disks; a freeze with a power loss | All shards were 6 to 8 s behind together, waiting for one ingest node that had every feeder. That is [ingest's](stalled-ingest.md). |
| `status` | On a machine that was always about 0.4 s late, a standby [gave way](right-of-way.md) half of the time, and stayed 4 to 9 s behind. It used as much CPU as ever. |

The load generator used a quarter to a half of its machine. The cap was no regression: with the clients gathered on the
capped gateway, 2ad0ee0 was still late after 60 s (two runs on one host), and e0cc51e after 58 s (one). The earlier, better
figure probably had its clients elsewhere.

We had blamed JSON. But 40 clients resuming 60 s of peak cost 12 microseconds a verdict, and JSON was under half of that.

| waste | cure |
| --- | --- |
| A client over 15 s behind left the shared ring, and had each tick encoded for it alone, 30 verdicts at a time. | Clients near each other in a log share the encoding. |
| The newest ticks were still encoded for it, and dropped before it came. | They no longer are. |
| Each client asked where each log ended, which downloads several entries. That was probably the 12 s in which we saw almost nothing sent. | One asks for all. |
| A reader with a backlog asked all three replicas for each batch, if the first took over 0.1 s. We found that by reading, and did not measure it alone. | It waits 1 s. |
| Statuses were spaced by the sender's clock, so megabytes could lie between two. | While `delayed`, one also follows each event that brings the bytes since the last to 32 kB. |

## The encoder

Microseconds a verdict, from the finished table, as the best of five passes on a busy machine:

| | 400 verdicts of 6 receptions | 8,000 of 6 | 6,000 of 33 |
| --- | --- | --- | --- |
| a struct each, msgspec | 1.8 | 1.9 | 8.4 |
| Polars (176 MB) | 2.3 | 1.2 | 1.9 |
| Arrow's Rust writer, `arro3-io` (33 MB) | 0.8 | 1.1 | 1.7 |

All gave the same bytes for the verdict that we compared. We took the last. Finding the line ends with NumPy added 0.4 to 1.6, and
plain iteration over the buffer 0.2 to 0.7. With turns this short, we did not try encoding on another thread.

## Sending clients away

Speed was not enough. With all of the above, 41 clients that stayed behind a capped gateway were still about 40 s behind half
a minute after the repair, on a host where it got 0.6 of a core. The design that avoids the backlog is for them not to stay.

A gateway must know that another does better, or a stall of the whole cluster would set every client circling. It must also
not be gaining, so that a client with one address is left to catch up.

| how it knows | result |
| --- | --- |
| Gateways announce their progress on the bus (775982e). | Late until 14 s in one run. In the next, no streams were ended, and over 60 s. We infer that the announcements queued behind the logs. |
| It asks the other machines' supervisors, on a new connection. | The capped gateway ended its streams in all six runs on virtual machines. Kept. |

A gateway that is cut off gets no answer, so its streams stay open and say `delayed`. So do those of `skywatch up`, which has
no link to be slow. We did not try evening out healthy gateways: one with every stream takes 0.3 to 0.4 cores, and one with none 0.15.

## Standbys

Work that a standby puts off must still be done, so giving way helps only against a backlog. Now it gives way only on ticks
that the writer itself made over 1.5 s late. The rival was not to give way at all, as before 8d750c9. Each ran once on
each of three clusters, [beside the old code](#three-hard-faults):

| late until, in seconds | the freeze | the cap | two faults at once |
| --- | --- | --- | --- |
| only in a backlog | 29, 25, 18 | 4, 0, 13 | 39, 27, 27 |
| never | 30, 21, 20 | 27, 8, 1 | 48, 36, 29 |

That is within the noise. We kept the first for its better worst runs.

Giving way cannot starve the teachers or the archive for good. Calibrators never give way, and archivers stop once they
are two minutes behind. On a fake clock, with verdicts always late and an archive that needs most of the time, 37 entries
were left after 20 minutes, and 212 without that rule. It is still not measured at growth.

## Three hard faults

Three 4-core machines, 58 to 81% busy, under `python -m tests.faults load` with its 45 streams first driven onto one gateway.
The faults follow each other, and each repair is watched for 47 to 60 s. "After" is commit 91d85c8 with 5fd113b, and "before" is
91d85c8 with the gateway, standby and placement of e0cc51e. Each ran once on each of three clusters, side by side, with seeds
from 42000. Later cures for ingest are not in either; [fault-checks.md](fault-checks.md#engine-2s-last-figures) has a later run.

| fault | late until, in seconds after the repair: before | after | `status` passed: before | after |
| --- | --- | --- | --- | --- |
| one machine frozen for 75 s | **45**, **35**, 20 | **29**, **25**, 18 | over 55, 58, 28 | 31, 29, 27 |
| the streams' machine held to 50 Mbit/s for 60 s | 18, 18, 14 | 4, 0, 13 | 33, over 47, 25 | 25, 29, 27 |
| one frozen for 17 s, and another killed for the last 9 | **32**, **over 60**, **33** | **39**, **27**, **27** | 34, over 60, 35 | 46, 40, 46 |

"Late until" is the last second in which three events began with a verdict over 5 s old.

- In the four misses that we traced, all shards were behind together for most of the time, probably waiting for an ingest
  node. The gateway with the streams then needed up to 9 s more.
- `delayed` can still come and go at lags of 1 to 3 s, up to 58 s after a repair.
- Streams paused for over a second 96, 0 and 160 times on the slow link, for up to 6.9 s, against 319, 152 and 192. After the
  repairs they paused 7, 2 and 6 times, for up to 1.2 s, against 49, 30 and 35.

## What it costs

Old and new in turn, three times, on a busy host:

| | before | after |
| --- | --- | --- |
| twenty clients resuming 120 s | 31, 28, 35 s | 14, 13, 14 s |
| one client | 4.3, 3.9, 4.5 s | 5.6, 5.2, 5.7 s |
| `bench peak` for 80 s: the gateways' cores | 0.65, 0.70, 0.65 | 0.57, 0.56, 0.59 |
| all cores | 5.2, 5.7, 5.2 | 5.5, 5.4, 5.7 |
| wait p99 | 2.19, 2.20, 2.18 s | 2.18, 2.18, 2.21 s |

We did not find why one client is slower: under a profiler the two took the same CPU. The total of cores moved in every role
alike, which we put down to the host. Memory was 4.3 to 4.4 GiB in all six.

## A wrong guess

The first machine was the busiest, and had both the calibrator and the archive's author, so aa89155 moved the author. But a
calibrator cost 0.13 cores and the dispatcher at its new place 0.15, so the load only changed machines. We took that back.

## With no fault, all told

`bench peak`, e0cc51e and c5d4e91 in turn on three seeds from 61000. The first pair had an idle host: 3.57 and 3.52 cores, and a p99 of
2.14 s for both. The host was then busy with other work, and cores say little: 4.6 and 8.2 before, 8.2 and 7.4 after, with a p99 of 2.30
and 2.33 s against 2.42 and 2.22 s. No verdict was late, missing or wrong in any of the six.

## When a gateway gives a stream up, in 0.6

A gateway ends its verdict and alert streams when a client would do better elsewhere. Resume at the
next address, or at the same one if you know no other.

| the gateway | open streams | new streams |
| --- | --- | --- |
| is cut off from the other machines, in either direction, unless others say that they are as late | say `stalled` and end, after about 1 s | say `stalled` and end at once |
| has been over 3 s behind another for 5 s, and is not gaining | the same | are served |
| is over 1.3 s behind on a [slow machine](../docs/storage.md), unless others say that they are as late | the same, at most every 5 s | are served |

### A gateway in doubt

A gateway serves only while it can show, by asking a majority of the storage nodes, that it knows of
every revocation. That needs no leader, so one machine's failure does not interrupt it.

| what | needs | otherwise |
| --- | --- | --- |
| a plain request | a proof made after it arrived | 503 |
| a stream | a proof under 5 s old, and a `Last-Event-ID` that has been checked | It says only `stalled`, which is also `delayed`. |

Revoking takes 5 s, so nothing made after the command returns is sent to that token. A check that
takes over 0.5 s goes on inside the stream, and ends it if it fails. The next try is told why.
