# What the fixes since 0.6 cost

## `growth`

`skywatch bench growth --set duration_s=75`, on seeds 77101 to 77103. 24ade7bd and 915407b1 ran in turn on one idle machine of 32 cores. No answer was wrong or missing in either. Runs this short time no attack.

| | 24ade7bd | 915407b1 |
| --- | --- | --- |
| cores | 9.45, 8.98, 8.63 | 10.02, 10.41, 9.35 |
| scorers | 3.53, 3.55, 3.38 | 3.87, 3.99, 3.76 |
| ingest | 2.13, 2.25, 2.15 | 2.40, 2.43, 2.33 |
| gateways | 0.30, 0.31, 0.29 | 0.35, 0.35, 0.33 |
| learner | 0.48, 0.11, 0.12 | 0.52, 0.63, 0.11 |
| memory, GiB | 17.7, 17.9, 17.9 | 17.9, 17.4, 17.6 |
| verdict p99, s | 1.26, 1.72, 1.20 | 1.40, 1.25, 1.23 |
| processors' wait for the host, s | 8, 49, 2 | 44, 13, 39 |

**The cluster takes about a tenth more.** Scorers and ingest are dearer on every seed. We have not divided that among [the status by place](status-by-place.md), the bounds on one address, and the search for stale stamps, which has since moved out of the engine.
On the second seed the new learner took 0.5 cores more, which is what a second look costs there. We did not check that it took one. The watcher was not yet counted.
