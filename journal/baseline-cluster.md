# The baseline's cluster

`skywatch bench peak --set duration_s=80 --set quiet_s=35` on the `baseline` commit, three runs on fresh seeds. The
machine was an otherwise idle 32-core AMD EPYC, with the two loads below running side by side.

| load | receptions/s | wait p50 | p99 | longest | no verdict, of about 247,000 | cores | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | 211,000 to 212,000 | 0.30 to 0.31 s | 2.16 s | 2.41 to 2.72 s | 0, 0, 0 | 3.85 to 3.95 | 6.6 to 6.7 |
| with 6 other frames a position | the same | 0.31 s | 2.15 to 2.16 s | | 2, 2, 0 | 3.89 to 4.10 | 6.5 to 6.7 |

One honest aircraft was alerted, in the first run.

The most that we saw it hold is that peak, so its limit is not known. One try at 499,000 a second on three machines
showed nothing: the cluster never became ready, and no client was served. Ten times the peak it did not hold. On twelve 8-core machines, a commit from ten minutes later recorded and judged 1,989,000 receptions a
second on 46 cores, but its gateways collapsed and over half of the verdicts never reached a client
([cluster-bottlenecks.md](cluster-bottlenecks.md)).
