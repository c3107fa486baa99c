# What every process pays, and the archive's encoding

**Problem.** At dfd310e3 `peak` took 0.95 of d751e578's cores, and 0.83 was wanted. Storage, the archivers, keepers and supervisors were a quarter of it.
**These changes give 2 to 3% of `peak`.** No larger gain was found in those roles, or in what all processes share.

## The profile

    skywatch bench peak --set duration_s=170 --set other_frames=6 --set seed=9911

The cluster took 2.9 cores. It shared four with its load, which fell behind, so this gives shares and no waits. By `perf`, over 35 s:

| | share | |
| --- | --- | --- |
| the interpreter | 25% | Only its main loop has over 1.2%. |
| the kernel | 22% | Waking threads is 5.6 points. Page faults are 4.5, over half of them for huge pages. |
| NumPy | 8% | |
| nats-server, without the kernel | 7% | With it, 15%. Each server's threads sleep 1,100 times a second. |
| libc | 6% | Copying is 2.5 points, and `malloc` about 2. |

Storage took 0.13 cores with no load, 0.19 at a quarter of `peak`, and 0.40 at the whole. So at `peak` two thirds of it goes with the bytes. For each reception of 9 bytes it logged 7 of ticks and 14 of checkpoints,
and served or relayed 87 of log reads, 81 of training samples, 15 of excerpts and 15 of the archive. The samples were only 29 in a run at `--scale 0.35` that kept up.

## What was kept

Idle clusters with `peak`'s 4,000 receivers ran side by side on four cores of a busy host. Each was measured twice, for 15 s.

| | cores | of them storage | keepers | times that a thread was run, a second |
| --- | --- | --- | --- | --- |
| before | 0.498, 0.523 | 0.168, 0.178 | 0.047, 0.047 | 3,460, 3,390 |
| a poll asks one replica, and they take turns (e1466f46) | 0.483, 0.518 | 0.167, 0.181 | 0.046, 0.049 | 3,400, 3,440 |
| and heartbeats and periodic looks keep in step (9495c31d) | 0.457, 0.485 | 0.151, 0.163 | 0.038, 0.042 | 3,090, 3,090 |

On a quieter host the two together took 0.369 and 0.394 to 0.326 and 0.345. We had expected to halve the idle cost: a wake-up after a sleep costs Python about 0.27 ms, and we thought that most of that was cold caches.

In step, a standby first looked at the very moment that its writer spoke, so it heard each heartbeat a whole beat late. A test of the takeover's time caught that. It now looks 20 ms later.

| other changes | before | after |
| --- | --- | --- |
| Encoding a shard's 30 s of `peak`, with compiled loops for ordering receptions, marking those that verdicts name, and finding their distinct frames (da0d8389). The files are identical. Seconds, the median of four, in three runs side by side. | 1.25, 1.30, 1.34 | 1.07, 1.20, 1.05 |
| Loading a supervisor, once the registry no longer imported Numba for one constant (95310efa): seconds; MiB resident; of them its own | 0.81; 138; 65 | 0.65; 71; 45 |
| Each of `world`'s 24 archivers ranked them all, for every pending segment at every report. It now does so once (77ca84cf). | 2% of their samples | not measured |

All together, in one run of `bench peak --scale 0.25` beside dfd310e3, cores fell from 0.93 to 0.91. The waits were the same, and no answer was wrong.

## What was tried and dropped

| | result |
| --- | --- |
| Huge pages for the whole heap of running processes, by `MADV_COLLAPSE` | About 8% of one ingest node, and nothing clear for a scorer, gateway, keeper or server. They took up to 75 MB more each. |
| Debian's Python, which is built with profiling, in place of one that is not | About 2% of the Python processes, in one run at `--scale 0.35`. |
| `GOMAXPROCS=1`, in that run | Storage took 0.18 cores for 0.20. But a server of `world` needs more than one core, and a copy would hold up live writes. |
| Zstandard's level 1 for all of the archive | 3% of the encoding, for 5% more bytes. |
| The supervisor's look at a live server's folder, without `pathlib` | No gain. Its 2.1 ms are system calls. |
| That look, at only the files that can move a log's end | 1.1 ms, which is 0.006 cores at `peak`. But the look after a death must be able to tell that nothing has changed since. Otherwise an entry that a full disk had torn, and that was excused, would count as damage once there was room. We found that by reading. |

Another allocator was not tried. Nodes already run with the settings that gave 4 to 8%, and `malloc` has about 2% left.

## What stands in the way

- **Storage is a general broker.** It writes and syncs each record twice on each replica, and a follower's read is a notice through two servers, a request and two answers.
  Notices that carried their record would save the read, but would put every entry on the routes.
- **The archive's encoding is flat.** Parquet's writer is 23% of it, putting verdicts in order 13%, and decompressing 7%. No column takes over 4%.
- **Relayed bytes** need [a port on every node](messaging-cost.md) to avoid.

## A host that takes the cores

In [one run of `world`](where-the-time-goes.md), storing machines lost 40 to 70% of their time to their hosts, and none was called slow. By our reading there are two causes. A keeper times its own wake-ups, and a host that
takes the cores in turns of a few milliseconds leaves those under the limit of 12 ms. And where all that store are slow alike, none is called so, by design.

Keepers now also compare the time that Linux counts as stolen (424e817b). The limit is 40% of all the cores' time, where the typical machine of the later runs lost 10%. It has a simulated test, and has not been seen to act on a real host.
