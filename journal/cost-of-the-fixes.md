# What engine 3 and its fixes cost at peak

`skywatch bench peak --set other_frames=6`, with the cluster and the load on one idle 32-core AMD EPYC machine. 4e097ac and
c50eb94 ran in turn, three times each. Two small changes to the engine came after c50eb94.

| | 4e097ac | c50eb94 |
| --- | --- | --- |
| cores | 2.50, 2.45, 2.43 | 2.50, 2.55, 2.57 |
| of them the scorers' | 0.94, 0.95, 0.94 | 1.00, 1.02, 1.03 |
| GiB | 3.54, 3.42, 3.21 | 3.63, 3.64, 3.43 |
| verdict p50, s | 0.43, 0.42, 0.41 | 0.41, 0.42, 0.42 |
| verdict p99, s | 1.96, 1.95, 1.95 | 1.95, 1.96, 1.95 |
| onset to alert, median, s | 1.90, 1.88, 1.89 | 1.92, 1.91, 1.92 |
| of 137 attacks, alerted in 5 s | 88.3% each time | 84.7% each time |
| alerted in 30 s | 94.2, 94.2, 94.9% | 92.0% each time |

No run had a wrong answer. The runs last 130 s, so they miss the larger checkpoints of [registers](registers.md) after ten minutes.

The real cost is in alerts: five attacks in 137 at 5 s, and three or four at 30 s. Offline, most of that is the margin that keeps
an error under 680 m from being convicted: see [shared errors](shared-errors.md). A [better rule](bugs/error-under-680-m.md) has since won back about half of that offline.

## After the later fixes

The same benchmark on 4e097ac and 5830257, in turn, three times each. Cores are the mean of the nine 10 s windows from 40 s on, and memory is their highest.
We did not keep the share of attacks alerted.

| | 4e097ac | 5830257 |
| --- | --- | --- |
| cores | 2.58, 2.34, 2.43 | 2.74, 2.67, 2.64 |
| GiB | 3.38, 3.11, 3.25 | 3.86, 3.58, 3.42 |

Every window's p99 was between 1.88 and 2.02 s on both, and no verdict was missing or took over 5 s.

## At 7c5f50b

The same benchmark on 4e097ac and 7c5f50b, in turn, three times each, on an idle 32-core AMD EPYC machine. The figures are the report's own, in the order of the runs.

| | 4e097ac | 7c5f50b |
| --- | --- | --- |
| cores | 2.92, 2.76, 2.37 | 2.77, 2.49, 2.69 |
| of them the scorers' | 1.11, 1.06, 0.91 | 1.15, 1.04, 1.11 |
| GiB | 3.70, 3.44, 3.41 | 3.89, 3.59, 3.63 |
| of them the scorers', at the end | 0.99, 0.91, 0.93 | 1.10, 1.13, 1.10 |
| verdict p50, s | 0.43, 0.43, 0.42 | 0.43, 0.41, 0.42 |
| verdict p99, s | 1.97, 1.97, 1.95 | 1.97, 1.94, 1.96 |
| longest verdict, s | 2.78, 2.68, 2.75 | 2.70, 2.63, 2.65 |
| onset to alert, median, s | 1.90, 1.88, 1.90 | 1.91, 1.90, 1.89 |
| of 137 attacks, alerted in 2 s | 59.9, 62.0, 61.3% | 56.9, 58.4, 60.6% |
| alerted in 5 s | 87.6, 88.3, 88.3% | 85.4, 87.6, 86.9% |
| alerted in 30 s | 94.2, 94.9, 94.9% | 92.7, 93.4, 93.4% |
| of 153 spoofed aircraft, alerted at all | 130 each time | 128 each time |
| honest messages clean | 87.9 to 88.0% | 87.8 to 87.9% |

No run had a wrong or missing answer, or alerted an honest aircraft.

The medians are 2.76 and 2.69 cores, but 4e097ac alone ranges over 0.55. So these runs neither show nor rule out the rise of 4 to 10% in the two earlier sets.
Memory is about 0.2 GiB higher in each pair, and the scorers' grew by about as much. The waits are unchanged. One to three fewer attacks are alerted in 5 s, and two fewer in 30 s.

## At 5c26c4b

The same again, on 4e097ac and 5c26c4b, in a 32-core AMD EPYC virtual machine that ran nothing else. There was no warm-up run. One small change to the engine, 69a08ef, came later.

| | 4e097ac | 5c26c4b |
| --- | --- | --- |
| cores | 2.96, 2.32, 2.54 | 3.06, 2.94, 2.63 |
| of them the scorers' | 1.08, 0.90, 0.98 | 1.24, 1.22, 1.07 |
| the calibrators' | 0.14, 0.12, 0.13 | 0.18, 0.17, 0.15 |
| the learner's | 0.06, 0.04, 0.04 | 0.06, 0.05, 0.05 |
| GiB | 3.76, 3.49, 3.26 | 3.85, 3.72, 3.43 |
| of them the scorers', at the end | 1.04, 1.01, 0.94 | 1.12, 1.13, 1.10 |
| verdict p50, s | 0.44, 0.42, 0.42 | 0.44, 0.44, 0.42 |
| verdict p99, s | 1.97, 1.96, 1.95 | 1.97, 1.97, 1.96 |
| longest verdict, s | 2.71, 2.72, 2.71 | 2.63, 2.76, 2.80 |
| onset to alert, median, s | 1.91, 1.87, 1.90 | 1.94, 1.91, 1.90 |
| of 137 attacks, alerted in 2 s | 59.9, 62.8, 59.9% | 56.2, 59.1, 59.1% |
| alerted in 5 s | 88.3, 89.1, 88.3% | 87.6, 86.9, 86.1% |
| alerted in 30 s | 94.2, 94.9, 94.2% | 92.7, 92.0, 92.0% |
| of 153 spoofed aircraft, alerted at all | 130 each time | 129, 126, 126 |
| honest messages clean | 87.9 to 88.0% | 87.6 to 87.7% |
| time its CPUs waited for the host's, s | 93, 3, 15 | 48, 26, 0 |

No run had a wrong or missing answer, or alerted an honest aircraft.

The medians are 2.54 and 2.94 cores, 16% apart, but 4e097ac alone ranges over 0.64, and on both commits the cores rose with the wait for the host. So the size of the rise is not settled.
Each pair is higher, by 3, 27 and 4%, and every run of the calibrators is above every run at 4e097ac. Memory is 0.1 to 0.2 GiB higher, and the waits are unchanged.
One to three fewer attacks are alerted in 5 s, and two to four fewer in 30 s. That is a little worse at 30 s than 7c5f50b, and we have not looked for the cause.

`benchmarks/learning.py` ran at 5c26c4b too, on one core of another, busy machine. A calibrator's observing, solving and encoding took 61, 61 and 52 ms a second at peak, and 458 and 377 ms at growth.
The docs had given 35 and 260 ms. We did not run 4e097ac beside it, so some of that rise may be the machine's.

## Where the alerts went

We switched each group of fixes off in turn, offline, on smaller worlds with more attacks (seeds 700 to 702). The shares are of episodes alerted in 5 s and in 30 s.

| | `everyday`, 509 | `jamming-drag`, 852 | `coast-22`, 244 | `rounded`, 509 |
| --- | --- | --- | --- | --- |
| 4e097ac | 88.0; 95.9 | 80.6; 87.6 | 74.2; 90.2 | 87.4; 94.9 |
| engine 3 | 85.9; 94.7 | 70.4; 86.4 | 68.4; 87.3 | 76.2; 89.8 |
| without [the margin at 680 m](bugs/error-under-680-m.md) | 88.2; 95.3 | 81.5; 87.3 | 72.1; 90.2 | 80.0; 90.0 |
| without [the doubts](shared-errors.md) of sites, seams and teachers | 85.9; 95.1 | 71.0; 86.0 | 68.0; 88.1 | 79.4; 91.9 |
| without the rules on small gaps, on ranges that fit no place, and on pairs | 86.1; 94.7 | 70.5; 86.7 | 68.4; 88.1 | 76.6; 89.4 |

So the margin is nearly all of it, except where sites are rounded. We did not win it back. A tighter prior on height, a lower bar for growth and a lower bar without one receiver each gave under a point in
`jamming-drag`. Halving the bar for a clear shift gave two points on a coast in 30 s, but that bar guards honest aircraft against bad clocks. Doubting rounded sites less gave 2.6 to 4.5 points in 5 s, but true positions were
then inside their radius only 92 to 96.5% of the time, not 99.6%, and [blurred towns](bugs/blurred-towns-false-incidents.md) need that doubt.

Well-covered clean messages had fallen from 99.99% to 99.9% for another reason: a position that was sent again on the next beat was sometimes left undecided. With that mended, it is 99.997% in `everyday`.

## The empty checkpoint

d2943130 raised its bound in tests/core/engine/test_snapshot.py from 10,100 to 10,600 bytes. A checkpoint describes each table's fields even if it has no rows, and those fixes added some:
an aircraft's last tracked point, the time heard and the callsign votes of one with no fix, and a track's doubts of its altitude, its frames and its second place.
The size went from 10,049 to 10,211 bytes, and is 10,302 at a1ece42b. The rest is headroom. The bound for each memo did not change.

## Engine 5 against 2335af33, at peak

`skywatch bench peak --set duration_s=90 --set other_frames=6`, three runs each in turn, on 32 AMD EPYC cores. The host was busy during each commit's dearest run.

| | 2335af33 | df214bce |
| --- | --- | --- |
| cores | 2.83, 3.02, 2.50 | 3.31, 2.61, 2.61 |
| memory, GiB | 3.44, 3.77, 3.77 | 4.03, 3.92, 3.83 |
| verdict p99, s | 1.85, 1.86, 1.85 | 1.90, 1.85, 1.85 |
| of 30 attacks, alerted in 5 s | 26, 26, 27 | 27, 27, 28 |
| honest verdicts clean | 86.1 to 86.2% | 86.1% |
| wrong answers | none | none |

The same again, after the later fixes:

| | 2335af33 | 3b8f5384 |
| --- | --- | --- |
| cores | 2.57, 2.61, 2.58 | 2.59, 2.91, 2.64 |
| memory, GiB | 3.67, 3.84, 3.76 | 4.06, 4.04, 4.06 |
| verdict p99, s | 1.85, 1.85, 1.85 | 1.85, 1.86, 1.86 |
| of 30 attacks, alerted in 5 s | 27, 27, 27 | 27, 28, 28 |
| honest verdicts clean | 86.1 to 86.2% | 86.1% |
| wrong answers | none | none |

And once each message's hearers were kept, and shades learned. The medians are 15% more cores and 18% more memory. We have not found which fixes cost what.

| | 2335af33 | 907c8c86 |
| --- | --- | --- |
| cores | 2.56, 2.60, 2.55 | 2.94, 2.92, 2.97 |
| memory, GiB | 3.66, 3.83, 3.67 | 4.33, 4.36, 4.29 |
| verdict p99, s | 1.85, 1.85, 1.85 | 1.87, 1.86, 1.87 |
| of 30 attacks, alerted in 2 s | 20, 20, 20 | 18, 18, 18 |
| alerted in 5 s | 26, 27, 27 | 27, 26, 26 |
| wrong answers | none | none |

## Engine 5 against 2335af33, on real timing

`benchmarks/real_timing.py` on the same seeds, 97000 to 97319. Each cell is the share alerted in 5 s; in 30 s.

| | 2335af33 | 52931e26 |
| --- | --- | --- |
| 479 jumps of 2 km | 93.9; 96.5 | 93.5; 96.2 |
| 425 drags at 40 m/s | 66.8; 89.6 | 61.9; 89.6 |
| 449 that enter 200 km out | 71.0; 90.2 | 75.5; 91.5 |
| false incidents | 1 | 0 |
| median radius, km | 0.18 | 0.52 |

Drags lose five points in 5 s, where we aimed for under two. The likely cause is [the margin at 680 m](bugs/error-under-680-m.md), since 30 m more is 0.75 s of such a drag.

## At de617139

The same command on 2335af33 and de617139, three runs each in turn, all on one seed, in a 32-core AMD EPYC virtual machine that ran nothing else. A small run compiled the engine first.
4e0a4fc5, which undoes two fixes to the engine, came later and was not measured.

| | 2335af33 | de617139 |
| --- | --- | --- |
| cores | 2.61, 2.53, 2.52 | 2.70, 2.66, 3.06 |
| of them the scorers' | 1.05, 1.02, 1.01 | 1.09, 1.08, 1.25 |
| ingest's | 0.40, 0.39, 0.39 | 0.43, 0.42, 0.48 |
| storage's | 0.40, 0.39, 0.39 | 0.42, 0.41, 0.45 |
| the archivers' | 0.27, 0.26, 0.27 | 0.26, 0.25, 0.30 |
| the gateways' | 0.20, 0.20, 0.19 | 0.21, 0.21, 0.24 |
| the calibrators' | 0.15, 0.14, 0.14 | 0.16, 0.16, 0.19 |
| the learner's and the rest | 0.13, 0.13, 0.14 | 0.13, 0.14, 0.15 |
| memory, GiB | 3.84, 3.80, 3.65 | 4.14, 4.33, 4.25 |
| of it the scorers', at the end | 1.26, 1.12, 1.08 | 1.30, 1.51, 1.31 |
| the calibrators', at the end | 0.33, 0.33, 0.34 | 0.54, 0.52, 0.52 |
| verdict p50, s | 0.33, 0.33, 0.33 | 0.34, 0.34, 0.35 |
| verdict p99, s | 1.85, 1.85, 1.85 | 1.86, 1.86, 1.87 |
| longest verdict, s | 2.46, 2.45, 2.49 | 2.47, 2.76, 2.55 |
| onset to alert, median, s | 1.90, 1.86, 1.90 | 1.92, 1.94, 1.90 |
| of 30 attacks, alerted in 2 s | 19, 22, 19 | 19, 18, 19 |
| alerted in 5 s | 26, 28, 27 | 26, 27, 27 |
| alerted in 30 s | 27, 28, 27 | 27, 27, 27 |
| honest verdicts clean | 86.1 to 86.2% | 86.1% |
| honest aircraft alerted | none | none |
| wrong answers | none | none |
| time its CPUs waited for the host's, s | 0.3, 0.2, 4.9 | 0.2, 0.2, 15.1 |

The medians are 7% more cores and 12% more memory, and in both every run is above every run of 2335af33. The pairs differ by 3, 5 and 21% in cores, and the dearest run waited longest for the host.
The calibrators receive 28 bytes of training for each reception, up from 18. We have not found which fixes cost what.
907c8c86 did not run beside these, so they do not show that the cost has fallen since.
