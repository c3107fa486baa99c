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

## After the work on speed

The same command on seeds 77201 to 77203, each followed by `bench peak --set duration_s=50 --set quiet_s=25 --set other_frames=6`. The two commits ran in turn, and no answer was wrong or missing.

| | 24ade7bd | 2dbf95f5 |
| --- | --- | --- |
| `growth`: cores | 13.46, 10.79, 8.58 | 10.73, 8.64, 10.70 |
| its scorers | 5.06, 3.87, 3.38 | 4.31, 3.41, 4.34 |
| its ingest | 3.01, 2.46, 2.16 | 2.71, 2.16, 2.73 |
| its learner | 0.87, 0.97, 0.10 | 0.09, 0.16, 0.09 |
| its storage | 1.44, 1.20, 0.91 | 1.16, 0.90, 1.15 |
| its memory, GiB | 19.2, 18.0, 17.5 | 18.2, 18.4, 18.1 |
| `peak`: cores | 2.69, 2.33, 2.58 | 2.61, 2.51, 2.45 |
| its memory, GiB | 4.0, 4.0, 4.1 | 4.2, 4.1, 4.2 |

**These runs cannot tell the two apart.** The host's own speed varied by a half, as storage shows, whose work is the same. For each of its cores, scorers took 3.2 to 3.7 in 0.6 and take 3.7 to 3.8, so they are probably still a little dearer.
What does show is that the learner no longer takes a needless look after the start.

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

### At 6ae6f4b2

| | 24ade7bd | 6ae6f4b2 |
| --- | --- | --- |
| `unkind thin-coasts --seed 885000 --worlds 32` | | |
| spoofs alerted in 5 s and in 30 s | 65.9%, 81.9% | 65.6%, 82.1% |
| false incidents in 3,818 flight-hours | 3 | 0 |
| pairs of clocks that were vouched for over 40 s ago, and are beyond three sigmas | 0.50% | 1.25% |
| `detection.py everyday jamming-drag --seeds 884000 884003` | | |
| heard messages with no verdict | 6,121 | 4,871 |
| receivers that are back 60 s after a step in gain | 100% | 96 to 97% |

The second took 22% more processor time, in one run.

### At 1423be9f

| | 24ade7bd | 1423be9f |
| --- | --- | --- |
| `unkind thin-coasts --seed 887000 --worlds 32` | | |
| spoofs alerted in 5 s and in 30 s, of 2,116 | 71.1%, 86.7% | 70.7%, 86.7% |
| false incidents in 3,726 flight-hours; confirmed ones | 2; 0 | 3; [1](bugs/honest-drifts-alerted.md) |
| `detection.py everyday jamming-drag --seeds 886000 886003` | | |
| honest messages that were `clean` | 89.05%, 87.33% | 89.01%, 87.27% |
| median resolution, km | 0.45, 0.46 | 0.48, 0.49 |
| heard messages with no verdict; errors of order | 6,680; 14 | 5,460; 12 |
| `real_timing.py --seeds 888000 888015` | | |
| jumps, drags and entries alerted in 5 s, of 61 that were well heard | 95%, 68%, 71% | 95%, 74%, 81% |
| false incidents | 0 | 0 |

They took 9%, 8% and 3% more processor time, in one run each.
