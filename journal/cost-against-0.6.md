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

**The cluster takes about a tenth more.** Scorers and ingest are dearer on every seed. Later profiles account for [about two thirds of the scorers' share](scorer-cost.md#a-second-round-against-06), and for [some of ingest's](ingest-cost.md#a-fourth-round-the-main-thread). Little of it was won back.
On the second seed the new learner took 0.5 cores more, which is what a second look costs there. We did not check that it took one. The watcher was not yet counted.

## Detection

24ade7bd and 5c3e2e8f scored the same fresh worlds.

| | 24ade7bd | 5c3e2e8f |
| --- | --- | --- |
| `detection.py everyday jamming-drag --seeds 881000 881007` | | |
| false incidents in 2,934 flight-hours | 0 | 0 |
| false positions of well-covered aircraft that were `suspect` | 99.15%, 98.30% | 99.16%, 98.29% |
| heard messages with no verdict, of 22.8 million | 12,968 | 10,479 |
| errors of order | 38 | 22 |
| median resolution, km | 0.45, 0.46 | 0.47, 0.47 |
| `unkind thin-coasts --seed 882000 --worlds 32` | | |
| spoofs alerted in 5 s and in 30 s, of 2,175 | 69.6%, 86.9% | 69.5%, 86.6% |
| false incidents in 3,453 flight-hours, none confirmed | 1 | 3 |
| `real_timing.py --seeds 883000 883032` | | |
| jumps, drags and entries alerted in 30 s, of 142 that were well heard | 98.1%, 89.8%, 90.2% | the same |
| false incidents | 0 | 0 |

**Thin coasts had two more false incidents,** on seeds 882000 and 882006, and neither is traced. Three against one may be chance. It comes to 0.87 in 1,000 flight-hours, which is just under the ceiling.
