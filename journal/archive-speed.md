# Making the archive keep up

The copying described here is still in use. The shared writing has been [replaced](archive-segments.md).

Two things were too slow on real machines. At peak, an archiver with an empty disk copied a 30 s segment of 116 MB in
9 s, so a month would have taken nine days. At growth the archive fell behind for good, though
[a benchmark](archive-layout.md#one-author-could-not-keep-up-with-growth) said that it had a third to spare.

## The benchmark flattered it

It had no TLS and an unlimited network. It also archived the simulator's nearly empty last seconds, so that one of the
three archivers had almost nothing to write. We mended the first and the last, recorded 30 s of growth's logs, and
counted the bytes that each archiver received.

We expected TLS and Python's lock to be the trouble. The count showed something else: **to archive 1.4 GB of logs, the
archivers fetched 3.0 to 3.3 GB.** A reader asks a second and a third replica when a batch takes 0.1 s, which suits a
scorer that waits for one entry. An archiver reads 24 logs side by side in batches of 4 MiB, so every batch was slow,
and asking again made the next one slower. Each reader also fetched a batch past the end of its range.

With all the traffic sharing one link of 1 Gbit/s (`tc ... tbf` on loopback), the old code had listed nothing after
200 s, and one archiver alone had fetched 7 GB. A read of a range now takes batches of 1 MiB, stops at its end, and
gives a replica a second for each megabyte. With the other changes of commit 19b4f25, the same test took 52 s, of which
the link needs 43.

## Copying

A copy asked for 1 MiB, waited for it to pass two storage servers and the route between them, and asked for the next.
So it ran at one chunk a round trip, and each chunk queued in front of commits.

| option | outcome |
| --- | --- |
| Four files at once, on the same path | Tried on twelve machines: 50 s in place of 69. It puts four times the bytes in front of commits. |
| HTTPS between archivers | Not built. Existing clusters have no port for it, firewalls were opened for the documented ones, and the old path would have to stay for upgrades. |
| The supervisor's port | Not built. The loop that sets the cluster's clock would carry terabytes. |
| **Ask through the donor's own storage server** | Kept. Every node already has a connection to every server, with TLS. The bytes cross the network once and never touch a route, and an old donor sees no difference. |

Up to eight chunks are asked of each donor at once. That number grows while chunks come quickly and shrinks when they do
not, since a slow chunk means a queue that commits may share. A refill backs off at 0.2 s and a new segment at 1 s.

| `benchmarks.archive_refill 20`, in turn | MB/s | commits' p99 meanwhile |
| --- | --- | --- |
| before | 60, 59, 55 | 9, 8, 11 ms |
| after | 223, 166, 223 | 13, 19, 13 ms |

With no refill, the p99 was 9 to 19 ms. The disk could take 630 MB/s, and a memory disk gained under a tenth, so we take
the limit to be the reader's one event loop. An earlier run under a profiler gave 97 MB/s. On three busy machines at
peak the refill went from 13 to about 70 MB/s, and no operator saw `delayed`.

One lock used to cover the whole shelf, and segments were shelved in order. A test showed that a slow refill then held
up new segments, and with a second archiver down it stopped all trimming. Each segment now has its own lock.

We thought of letting `status` pass during a refill, since verdicts do not depend on it. But one more failure would then
leave the old segments on one disk, and people wait for `status` before they stop the next machine. So it still waits,
and says how much is left.

## Writing, on twelve machines

Each archiver now announces a part when it has written it. That starts the others' copies, and is also the author's
heartbeat. Shares go to whoever is free, in place of fixed thirds. On eight cores, in turn, 30 s then took 16.0, 15.0 and
15.8 s, against 24.4, 23.7 and 23.7. We expected that to be enough.

| run | change | seconds for a segment, of the traffic that it held |
| --- | --- | --- |
| 1 | the above | 62 of about 50, then 102 of about 87; and 15 to 25 between segments. Copying added 1 to 3. |
| 2 | trimming in the background; two shares at once on each archiver, the last ones short | 46 of about 43, 48 of 47; at normal priority, 44 and 49 of about 50 |
| 3 | the logs' ends found all at once | one segment every 41 to 50 s, back to back, for 300 s |

Run 1 lost its time to round trips of 10 to 30 ms, which loopback does not have. The files' times showed the author
doing nothing but trim 40 logs, and each share waiting 2 to 3 s to find its place. The changes of runs 2 and 3 gain
nothing on one machine (17.0, 15.1 and 15.1 s).

In run 2 each archiver used only 1.1 cores. Its threads waited for a core about as long as they ran, and Python's lock
was held 57% of the time, so a thread that was put aside stopped the rest. The priority had been lowered to nice 10, and
went back to 5.

Run 3 then killed the author's machine. It came back, and began a segment within seconds of its stand-in, before either
had a part to announce. The two took 212 s over it. An author now announces a segment as it begins. A fourth run, with
much the same timing, had no rival, and wrote the backlog in 100 and 77 s, each for about 100 s of traffic.

A heartbeat has its own risk: an author that begins again and again would keep the others away. So stand-ins ignore it
after five minutes with nothing listed, and an author whose disk is full lets the first of them go ahead.

## What is left

Growth is held with no slack. Three archivers need 3.5 cores between them on these machines, and cannot get much more
out of one process each. Two would not keep up, though we did not measure that. Encoding has no peak left: of 350 ns a
reception, no column takes over 26. The next step is to let other machines write shares, which need no shelf for long.
We did not split the archive into groups, for [the same reasons as before](archive-layout.md).

In run 3, verdicts fell 12 s behind from about 530 s on, while the rivals were at work and the logs had grown to 7 GB on
a machine. We do not know why. One honest aircraft was also alerted in that run, by a revision at 463 s, which we did not trace.
