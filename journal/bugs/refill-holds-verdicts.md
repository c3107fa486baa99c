# Refilling an empty disk is slow, and can hold verdicts

**Open.** Found by the project's own benchmarks.

**How it showed.** `status` fails until the archive is copied, which is 7 to 10 hours for a month of peak.
Copying replicas held verdicts for 5 to 15 s on slow links.

**Cause.** JetStream's copy has a window, but no limit on its rate.

**Open.** `status` is right to fail: the cluster could not take another failure. No setting of the server
limits the rate, and smaller windows [made copies time out](../refilling-a-server.md). Nor can it pass in time: a month of peak is 6 TB, which in 120 s is 50 GB a second.

**An attempt on the held verdicts.** The kernel can limit what the server cannot, so we set `SO_MAX_PACING_RATE` on each donor's route to the empty server. To keep commits from queueing behind the copy,
we also gave the lanes' Raft a route of its own, with `cluster_traffic: owner`. The scene was that of `benchmarks/refill.py` on links of 250 Mbit/s, with 400 MB held, writes at a fixed rate, and readers of every log on two machines.
The three servers shared three cores.

| | copied in, s | longest wait for an entry, s |
| --- | --- | --- |
| as it is | 36, 47, 60 | 6.6, 1.6, 3.8 |
| paced at 70 Mbit/s a donor | not in 120 | 1.1 |
| at 130 | not in 120, twice | 3.9, 5.8 |
| at 170 | not in 120, twice | 4.3, 2.2 |
| Raft on its own route | 41, 37, 83 | 4.2, 6.5, 7.5 |
| that, and the copy paced at 70 | 51, 43, 53 | 9.4, 9.7, 7.6 |

A paced route that is shared stalled 77 to 307 times, and left the cluster on two copies. We had expected the last row to be the cure, and its waits were the longest. That is untraced.
Our guess is that Raft's own catching up, which follows each lane's copy, then has no pace. Neither change was kept.

These were weighed and not built:

| option | why not |
| --- | --- |
| Withhold the lanes, and let the server into one at a time | One lane's copy can fill the link too. Each reload cuts the server off for a second, and the time on two copies grows. |
| Pause the copy while verdicts are late | On a link that is too narrow it might never end, and until it does, one more failure stops the cluster. |

Reporting the archive's refill as an alarm, so that `status` passes meanwhile, was also set aside. An administrator who replaces disks in turn waits for `status`, and three such turns
would then destroy the archive.

**Between data centres** whose links had no limit, three machines at once came back empty at peak, three times. `status` passed after 39 to 52 s, with under ten minutes of archive. The worst 10 s p99 was 2.7 and 3.2 s, and 6.2 s on a host that was out of memory.
On nine machines of their own, in three more, it passed after 28 to 32 s, and the worst p99 was 2.9 to 3.1 s. In six at a475bf61 it was 33 to 39 s, and 2.8 to 3.4 s.

**Test.** `test_status_passes_within_120_s_of_an_empty_disk_however_large_the_archive` in
tests/history/archive/test_spreading.py. It is expected to fail. The held verdicts have no test.

**Not tried.** A machine that copies could count as [slow](../slow-machines.md), so that no duty returns to it meanwhile. That would also send its feeders away after every short catch-up, and needs runs at peak to judge.

**With the whole product,** three machines carried half of peak on links of 200 Mbit/s, and one came back empty, to 390 MB of replicas and 105 of archive. These are single runs on five shared cores.

| | the worst 10 s p99, s | `status` passed after, s |
| --- | --- | --- |
| 24ade7bd | 5.9 | 140, with 61 stalled copies |
| with the archive copied beside the replicas | 3.7 | not in 124 |
| with the archive waiting for the replicas, as now | not kept; 6.8 | [never](stalled-copy-is-behind-for-ever.md); once that was cured 116, with 45 stalled copies |

So it is not cured, and waiting showed no gain for verdicts. Storage alone did not show it on 250 Mbit/s: followers on the empty machine waited 0.34 s at most, for entries of 50 KB.
The cure that is left is a window that the keeper can narrow, as [after a cut](../copying-after-a-cut.md) it must widen it.

**With five replicas** the routes that a copy fills are ones that no majority needs. In `benchmarks/repair.py`, a tick's commit took 0.34 s at most while a data centre copied.
In the whole `world` the copy took 1.0 to 1.8 Gbit/s of each link, for 130 s, and verdicts fell further behind meanwhile. [Several causes](../small-repairs.md) other than the copy were found there.

**A wider window made it far worse.** With 8 MiB and links of 3 Gbit/s, one donor's copies in the whole `world` timed out and were sent again for five minutes, and verdicts were up to 52 s late. [It is back at 4 MiB](../copying-after-a-cut.md#a-wider-window-which-we-took-out-again).
