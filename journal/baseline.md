# The baseline

Commit 8ebd19b, tagged `baseline`, is the first version that ran the whole job. Later versions are
measured against it. [baseline-cluster.md](baseline-cluster.md) has its waits, cores and capacity.

## What was seen to work

These ran on commits from the quarter of an hour before it.

- readsb 3.14.1630 relayed the Helsinki capture into a running cluster in real time, with `curl`
  listening. All 6,673 positions got a verdict, all `insufficient_coverage`. The 6,629 that both we
  and rs1090 decode agree to 5e-7 degrees.
- The decoder agrees with all that it decodes of a real flight's 6,457 recorded positions, which is
  over 99.5% of them.
- The really spoofed airliner, flown through a simulated crowd, opened one incident.
- 400 receivers and 1,500 aircraft ran live for five minutes, with a scorer and a storage node killed.
  There were 854,499 verdicts in order for 854,532 heard messages. The wait at the client was 0.29 s
  at the median, 2.14 s at p99 and 3.43 s at worst. Every well-covered gross spoof was alerted,
  `export` held exactly the 5,758,775 receptions sent, and 1,000 sampled verdicts replayed.

## Detection

`benchmarks/detection.py` on seed 50, one run a case, from no model. Attacks are the well-covered ones.

| case | jumps of 2 km or more: count, in 5 s, median | no jump: count, in 30 s | false incidents | well-covered clean |
| --- | --- | --- | --- | --- |
| `mixed` | 104, 99%, 0.69 s | 128, 100% | 0 in 224 h | 99.999% |
| `real-sites` | 116, 100%, 0.63 s | 138, 99% | 0 in 219 h | 99.999% |
| `real-routes` | 136, 100%, 0.67 s | 155, 99% | 0 in 63 h | 99.93% |
| `clocks-x3` | 104, 99%, 0.69 s | 128, 98% | 0 in 224 h | 99.999% |
| `sick` | | | 0 in 345 h | 99.83% |
| `jamming` | 208, 93%, 0.75 s | | 0 in 143 h | 100% |
| `jamming-2km` | 208, 88%, 0.81 s | | 0 in 143 h | 100% |
| `jamming-drag` | | 166, 94% | 0 in 143 h | 100% |
| `no-clocks-untrained`, gross spoofs only | 22, 50%, 6.27 s | 45, 100% | 0 in 224 h | 99.88% |

The weak spots were jamming, where coverage thins at the moment of the jump, and the speed of
alerts with no clocks.
