# The cost of 0.6 against 0.5

d751e578 and the new commit ran in turn, three times each, on one idle machine of 32 cores. Each cell has the three seeds in order. No answer was wrong or missing in any run.

    skywatch bench growth --set seed=9901
    skywatch bench world --scale 0.25 --machines 6 --fault cut-off --fault-s 60 --set seed=9911
    skywatch bench peak --set duration_s=90 --set other_frames=6 --set seed=9911

The last two ran side by side, on 25 cores and 7. The seeds count up from those shown.

| | `growth`: d751e578 | 00f5d040 | a quarter of `world`: d751e578 | 06ea90ad | `peak`: d751e578 | 06ea90ad |
| --- | --- | --- | --- | --- | --- | --- |
| cores | 13.97, 12.83, 12.30 | 10.43, 10.95, 9.91 | 12.33, 10.82, 10.59 | 8.04, 8.82, 8.16 | 3.81, 3.16, 3.14 | 2.83, 3.10, 2.99 |
| **ratio of the medians; wanted** | | **0.81; 0.62** | | **0.75; 0.55** | | **0.95; 0.83** |
| GiB | 20.2, 17.1, 18.4 | 18.1, 18.0, 18.3 | 17.2, 17.6, 17.8 | 16.6, 17.6, 16.3 | 4.35, 4.17, 4.25 | 4.12, 4.16, 4.19 |
| verdict p99, s | 1.64, 1.41, 1.40 | 1.34, 1.45, 1.29 | 4.07, 2.39, 2.30 | 1.51, 1.83, 1.55 | 2.04, 1.91, 1.92 | 1.88, 1.90, 1.91 |
| that of the worst 10 s | | | 4.91, 3.11, 2.85 | 1.79, 2.52, 1.99 | 2.17, 1.94, 1.98 | 1.89, 1.93, 1.94 |
| attacks alerted in 5 s, % | 90, 88, 80 | 98, 92, 92 | 96.7, 99.2, 98.9 | 98.9, 99.5, 98.7 | 83, 87, 83 | 83, 87, 83 |
| honest verdicts clean, % | 89.8, 95.3, 93.7 | 98.8, 98.7, 98.9 | 98.1, 98.7, 98.7 | 98.4, 98.8, 98.7 | 86.4, 86.3, 86.1 | 86.5, 86.4, 86.1 |

**All three aims of cost are missed,** and so is `growth`'s of 95% alerted in 5 s, on two seeds of about 50 attacks each. For `world` and `peak`, other tenants took most from the old commit's first run and the new one's second.

| cores | `growth`: old | new | `world`: old | new | `peak`: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| scorers | 4.8 to 5.5 | 3.9 to 4.3 | 2.31 to 2.90 | 1.97 to 2.17 | 1.25 to 1.55 | 1.21 to 1.31 |
| ingest | 2.8 to 3.2 | 2.4 to 2.7 | 3.38 to 4.06 | 2.38 to 2.70 | 0.49 to 0.58 | 0.39 to 0.43 |
| storage | 1.1 to 1.3 | 1.0 to 1.1 | 1.02 to 1.22 | 1.05 to 1.12 | 0.43 to 0.57 | 0.41 to 0.45 |
| gateways | 0.75 | 0.45 | 1.21 to 1.40 | 0.83 to 0.93 | 0.23 to 0.29 | 0.17 to 0.18 |
| archivers | 0.6 to 0.8 | 0.8 | 0.90 to 1.18 | 0.61 to 0.65 | 0.29 to 0.40 | 0.24 to 0.28 |
| calibrators | 1.15 | 1.0 to 1.2 | 0.36 to 0.56 | 0.29 to 0.34 | 0.19 to 0.23 | 0.17 to 0.18 |
| learner | 0.8 to 1.1 | 0.1 | 0.79 to 1.21 | 0.40 to 0.49 | 0.07 to 0.16 | 0.05 to 0.07 |
| dispatcher | | | 0.07 to 0.08 | 0.19 to 0.21 | 0.04 to 0.05 | 0.08 to 0.09 |
| supervisors | | | 0.01 to 0.02 | 0.12 to 0.14 | 0.00 | 0.05 |

The dispatcher and the supervisors have grown dearer.
