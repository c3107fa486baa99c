# Refilling a server, and coming back from a freeze

## The problem

At peak, a machine came back with an empty disk, and verdicts were up to 6.7 s late until 22 s after
the repair. One of the two other machines had 3,999 of the 4,000 feeders. We expected the copy of
the replicas to be much to blame.

With feeders spread, it was not. On the same three machines of 4 cores, 700 MB came across in 21 s,
cost each donor 0.1 to 0.4 of a core, and the lag stayed under 0.8 s. So we slowed the links.

## On a slow link, the copy never ends

At 300 and 500 Mbit/s a machine, the cluster fell 10 to 50 s behind, and stayed there. The copy
filled its link for 50 s, and still had not brought 730 MB.

Each server sends up to 64 MiB of copies without an answer, on the route that Raft also uses. A lane
whose first record does not come in 5 s asks again, while the answers to its first request are still
in the queue. The more it stalls, the more is sent for nothing.

The whole product on noisy machines was too blunt an instrument, so `benchmarks/refill.py` has only
storage, with 6 MB a second of live writes. Each cell is the time to a healthy cluster, and the
stalls that the new server logged. Up to four trials shared four cores.

| in flight | 300 Mbit/s, 1 GB in 12 logs | 150 Mbit/s, 400 MB in 24 logs |
| --- | --- | --- |
| 64 MiB | 68, 76, 76 s; 22, 19, 43 stalls | not done when the 200 s run ended |
| 16 MiB | | not done when the 200 s run ended |
| **4 MiB** | 63, 53, 69 s; 2, 0, 1 stalls | 91 s; 118 stalls |
| 1 MiB | not done when the 150 s run ended | |

We did not trace the last row. Most likely lanes time out waiting for their turn, and each abandoned
copy holds the window meanwhile. Live appends took under 0.7 s in every run that finished, whatever
the window: the other two servers are a majority. What suffers is anything that runs on the new
machine, so it is now given no lane to lead while it copies.

The copy also showed a bug. A replica that lagged by 3 s was called damaged, so the keeper restarted
its server in the middle of the copy. It now writes a mark, and judges only a replica that has it.

## At peak

One machine was killed and came back 10 s later with an empty disk. Times are from its start. The
lag is the worst at any gateway once its ingest node was counted again, which took 7 to 13 s. These are virtual machines, and one was often short of processor time.

| links | in flight | replicas | copied in | worst lag |
| --- | --- | --- | --- | --- |
| no limit | 64 MiB | 700 MB | 21 s | 0.9 s |
| no limit | 4 MiB | 570, 1,330, 960 MB | 10, 22, 15 s | 3.5, 0.8, 0.6 s |
| 1 Gbit/s | 64 MiB | 175, 560 MB | 8, 18 s | 0.8, 1.6 s |
| 1 Gbit/s | 4 MiB | 550, 1,070 MB | 16, 21 s | 3.3, 1.5 s |

So on a fast link the window makes no difference that we can show. The 3.5 s came a minute after
the copy had ended; in that run and the 3.3 s one, a donor had about 0.3 of a core to spare.

Two cases still hurt. At 500 Mbit/s the lag during the copy was 2 to 5 s with either window, as the
links were full (one run each). And after the sixth power cut in six minutes, with
3.3 GB to copy to a machine that had also lost its disk, verdicts stayed 15 s behind until the
copy ended, 45 s after the start. JetStream can limit what is in flight, but not a rate.

## After a freeze or a partition

A thawed ingest node first commits about 1.9 s after the thaw, at peak, and then needs 1.2 to 2.3 s
to write its backlog, 1 MiB at a time. Its first writes vanished in its own server, which answers
probes before it knows that it has been deposed. So a process that noticed its own freeze wrote
through the other servers for 3 s (commit c87ad57).

| first of an unbroken run of commits | three thaws |
| --- | --- |
| as it was | 1.95, 1.94, 1.87 s |
| avoiding the thawed server | 3.14, 1.16, 1.98 s |

We took that out again. The wait is for the [elections](two-lanes.md#two-lanes-were-not-enough) that
the returning server forces, and on a machine that is also reading 15 s of backlog. With light
load, the longest pause was 0.4 s after two thaws and 1.0 s after four partitions.
