# Coming back from a power cut at peak

Verdicts must be on time 20 s after a repair. On three virtual machines of 4 cores, at peak, `delayed` lasted 12 to
20.3 s after a cut on all three. Our first two cuts gave 17.7 s and, with a profiler attached, 29.9 s. We aimed at 12 s
in the worst of ten, and did not get there.

## The timeline

We laid four records side by side: the nodes' logs, each process's CPU by the second, the shards' own ticks, and the
`status` events of one stream at each gateway. Seconds from the start of `serve`, in the first cut and in a good one now:

| | before | now |
| --- | --- | --- |
| the servers have a leader | 5.7 | 5.5 |
| the last ingest node takes feeders | 7.5 | 6.5 |
| the last shard has run its ticks again, and writes | 12.8 | 9.8 |
| no longer `delayed` | 17.7 | 11.9 |

The two waits that we suspected were innocent. The pacer's 8 s was never used up, since the ingest nodes return within
2 s of each other. The gateway's 4.5 s after a leap had passed before the scorers caught up. It is the floor now: 6.5 s,
and 4.5 s more. It stays, because it is what makes `delayed: false` true.

| found | cost | cure |
| --- | --- | --- |
| The marker that skips the compile step was never synced, so each cut emptied it. No test on one machine could see that. | 3 to 6 s, while no keeper ran | Sync it. Copied models and backups had the same fault. |
| The last server to reach the gate read the others' reports and left. They then waited for it to start, and so on in turn. | 2.8 s | It stays 0.3 s longer. |
| A node that connected just before the first election asked to create its lane, and waited for the answer while the lane was working. | up to 3 s | It also keeps asking the replicas. |
| Keepers paused after hurrying any group, and a server opens its groups one by one. | about 1.5 s | A pause for each group. |
| Running ticks again fetched each second's model with a search of its own. | 1.1 to 1.6 s of 4.1 to 5.5 | One read for all. |
| Gateways loaded compiled code only once storage answered. | 0.6 to 1.0 s | Load first. |
| The standby's handicap ran out during the election, so it often fenced last and won. It then handed back, and loaded again. | a second rerun | It starts anew after the election. |
| Both of a shard's scorers ran the same ticks at once, on machines with no idle core. | half a core on each | The standby waits for the writer's next checkpoint. |

Meanwhile the gate began to [check Raft's logs](old-and-damaged-disks.md), which put 1.1 to 1.5 s back.

## The tail

With those cures, cuts took 13.6, 16.1 and 19.6 s. The slow ones had a checkpoint nearly 20 s old on the slowest machine.
There the engine's thread waited for a core as long as it ran, and the rerun took 7.7 s.

| tried | result | kept |
| --- | --- | --- |
| A checkpoint every 10 s, not 20 | Reruns took at most about 5 s. Each disk writes 20.5 MB/s, not 17.8. CPU did not change measurably, and the archive keeps no more of them. | yes |
| A lower priority for learners, archivers, calibrators and keepers | We could not separate a gain from the noise. When a guest used all four cores, the host took back up to 0.4 of one, from every process alike. Archivers at niceness 10 fell behind at growth, so they are at 5. | yes |
| Running ticks again on the event loop, to save two changes of thread a tick | 3.8 s against 4.1 s, as means of six alternating runs that ranged from 2.8 to 5.2 s. It would also block the loop. | no |
| Making the preferred scorer wait for its duty too before it loads | It put the duty's second of silence on the path. We had blamed the download for slowing its fence, but the cause was probably the request to create. | no |
| Pausing the keeper's first scrub for 10 s | It moved the work next to the limit: 12.1 to 22.3 s in nine cuts, three of them over 20 s, against 11.9 to 19.4 s in seven without. | no |

Not built: letting whichever scorer is ready first take the duty, which would hide one slow machine at twice the work.

## Where it stands

On commit b31c1ab, which also spreads feeders, the last `delayed` at any of the fault rig's clients came this long after the start:

| power loss on | seconds |
| --- | --- |
| all three, for 6 to 7 s | 15.4, 12.4, 14.0, 13.6, 11.7, 12.6, 15.5, 13.0 |
| one, for 13 s | 7.5, 7.8 |

No stream of a running gateway paused, and no late verdict went unshown. Replay was not checked. "On time" failed once,
before any fault: about 9 s after the feeders first connected, all gateways lagged by up to 1.6 s, for 2 s. We saw the
same once before the checkpoints were closer. Sampling each role's CPU by the second shows why it can happen: in a cold start's
eighth second the scorers take 2.6 cores in place of 1.0, and then the calibrator 1.1 in place of 0.2. On eight cores no
tick was late for it.

That was the best series. Two earlier ones, on nearly the same code, are in the row on the scrub. With the scrub's pause, one
machine's return once left a single gateway `delayed` on and off until 31.5 s. The cuts leave the programs in the page cache,
so a real start from cold disks is slower.

These machines are noisy. Four busy loops took 0.7 to 0.8 s on one of them and 1.8 s on another, at the same moment, and the
series above were not interleaved. What is left is work that comes together at 12 to 20 s: standbys loading, archivers
catching up, the scrub, and [a gateway with every client](verdict-stream.md#clients-herd-too). On a slow machine that
can lift the lag over 1 s for a few seconds more. That work [now gives way](right-of-way.md).
