# The cost of 0.6 against 0.5

d751e578 and the new commit ran in turn, three times each, on an otherwise idle virtual machine of 32 cores. Each cell has the three seeds in order.
e947f567 and 2c769b21 have the same source. No answer of theirs was wrong or missing.

    skywatch bench growth --out g --set duration_s=90 --set seed=9941
    skywatch bench world --out w --scale 0.25 --machines 6 --fault cut-off --fault-s 60 --set seed=9951
    skywatch bench peak --out p --set duration_s=90 --set other_frames=6 --set seed=9951

The last two ran side by side, on 25 cores and 7, with `peak` started 10 s later. The seeds count up from those shown.

| | `growth`: d751e578 | e947f567 | a quarter of `world`: d751e578 | 2c769b21 | `peak`: d751e578 | 2c769b21 |
| --- | --- | --- | --- | --- | --- | --- |
| cores | 11.57, 12.90, 12.87 | 10.56, 9.88, 10.09 | 11.14, 9.95, 10.46 | 7.31, 7.74, 7.83 | 3.29, 2.95, 2.95 | 2.48, 2.78, 2.67 |
| **ratio of the medians; wanted** | | **0.78; 0.62** | | **0.74; 0.55** | | **0.91; 0.83** |
| GiB | 17.7, 19.0, 17.8 | 20.2, 18.4, 18.2 | 20.3, 18.7, 18.6 | 16.3, 16.1, 16.0 | 4.29, 4.00, 4.11 | 4.15, 4.09, 4.14 |
| verdict p99, s | 5.68, 1.77, 1.54 | 1.39, 1.32, 1.36 | 2.61, 1.86, 2.16 | 1.59, 1.52, 1.68 | 1.93, 1.90, 1.89 | 1.87, 1.90, 1.88 |
| that of the worst 10 s | 6.12, 1.91, 1.65 | 1.68, 1.63, 1.42 | 3.62, 2.24, 2.83 | 1.88, 1.80, 1.99 | 1.95, 1.91, 1.91 | 1.89, 1.96, 1.90 |
| attacks | 52, 50, 50 | the same | 370, 370, 369 | the same | 28, 29, 29 | the same |
| alerted in 5 s, % | 73, 84, 92 | 94, 98, 98 | 98.6, 99.2, 98.6 | 98.9, 98.4, 98.4 | 96, 83, 86 | 96, 86, 93 |
| honest verdicts clean, % | 73.5, 91.0, 93.7 | 98.9, 98.8, 98.6 | 98.1, 98.2, 97.9 | 98.3, 98.2, 98.0 | 86.2, 86.7, 86.1 | 86.3, 86.7, 86.2 |
| processors' wait for the host, s | 696, 283, 76 | 171, 42, 11 | 35, 4, 3 | 4, 52, 67 | as `world` | as `world` |

**All three aims of cost are missed.** `growth`'s aim of 95% alerted in 5 s is met on two seeds, and missed by one attack on the other.
In `world`, the new commit alerted three attacks fewer in 5 s, of 1,109.

The host starved the old commit's first run of `growth`. Its feeders fell up to 13 s behind, and it exited 1 with 51,819 timed messages that had no verdict.
We did not trace them. The new commit was never starved as much, so that pair says nothing of either release.

| cores | `growth`: old | new | `world`: old | new | `peak`: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| scorers | 4.41 to 5.50 | 3.58 to 3.68 | 2.17 to 2.44 | 1.77 to 1.97 | 1.21 to 1.36 | 1.03 to 1.14 |
| ingest | 3.01 to 3.31 | 2.30 to 2.35 | 3.25 to 3.55 | 2.15 to 2.35 | 0.49 to 0.51 | 0.36 to 0.40 |
| storage | 1.08 to 1.14 | 1.02 to 1.08 | 1.01 to 1.16 | 0.98 to 1.04 | 0.42 to 0.49 | 0.38 to 0.42 |
| gateways | 0.76 to 0.79 | 0.34 to 0.36 | 1.17 to 1.30 | 0.68 to 0.73 | 0.23 to 0.25 | 0.13 to 0.15 |
| archivers | 0.48 to 0.63 | 0.77 to 0.84 | 0.86 to 1.01 | 0.57 to 0.63 | 0.27 to 0.33 | 0.22 to 0.27 |
| calibrators | 0.88 to 1.15 | 1.03 to 1.07 | 0.34 to 0.40 | 0.28 to 0.31 | 0.18 to 0.20 | 0.16 to 0.18 |
| learner | 0.50 to 0.90 | 0.56 to 1.02 | 0.97 to 1.17 | 0.45 to 0.46 | 0.05 to 0.08 | 0.05 |
| dispatcher | 0.07 | 0.09 to 0.10 | 0.07 to 0.08 | 0.15 to 0.17 | 0.04 | 0.06 |
| supervisors | 0.00 | 0.08 | 0.01 | 0.13 | 0.00 | 0.04 to 0.05 |

The dispatcher and the supervisors have grown dearer, and so have `growth`'s archivers. `growth`'s learner took 0.1 cores in the 130 s runs at 00f5d040, and we have not traced the difference.

## Earlier commits

Each ran in turn with d751e578, whose figures follow "against". No answer was wrong or missing.

| run; first seed | commit | cores | ratio | alerted in 5 s, % | clean, % |
| --- | --- | --- | --- | --- | --- |
| `growth` for 130 s; 9901 | 00f5d040 | 10.43, 10.95, 9.91 against 13.97, 12.83, 12.30 | 0.81 | 98, 92, 92 against 90, 88, 80 | 98.7 to 98.9 |
| `growth`; 9921 | dfd310e3 | 9.15, 9.56, 9.10 against 12.39, 10.16, 12.07 | 0.76 | 96, 96, 94 against 87, 61, 90 | 98.6 to 99.1 |
| a quarter of `world`; 9911 | 06ea90ad | 8.04, 8.82, 8.16 against 12.33, 10.82, 10.59 | 0.75 | 98.9, 99.5, 98.7 against 96.7, 99.2, 98.9 | 98.4 to 98.8 |
| `peak`; 9911 | 06ea90ad | 2.83, 3.10, 2.99 against 3.81, 3.16, 3.14 | 0.95 | 83, 87, 83 in both | 86.1 to 86.5 |

The host starved the old commit's second run beside dfd310e3. Beside 06ea90ad, it took most from the old commit's first run and the new one's second.
The ratios have moved less since these commits than they vary between seeds, so these runs show no further gain in the total.
