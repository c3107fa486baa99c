# A real recording through a cluster that loses machines

`score` and the fault rig share the engine, but neither showed that real counters and real feed delays survive Beast, a failover and a replay.

`python -m tests.faults real` fed 30 minutes of a LocaRDS recording, with 12 spoofs added (seed 1000), to `skywatch up`, over two connections a receiver. One second before each
well-heard spoof it killed the writer's machine for 60 s, unless one was still down. That made nine losses. One run, just before 884b650c, on four cores that other clusters overloaded at times:

| spoof | seconds to the alert: `score` | the cluster |
| --- | --- | --- |
| jumps of 2 km | 1.4, 1.6, 120.0, never | 1.4, 1.7, 70.5, never |
| drags of 40 m/s | 8.3, 73.6 | 8.4, 73.6 |
| entering 200 km out | 2.6, 2.6, 6.6, never | 2.6, 2.7, 5.6, 107.1 |

So the cluster alerted all eight that `score` did, and one more. Neither opened a false incident. Every recorded frame had a verdict, and 500 sampled verdicts and every
alert's verdict replayed exactly. Why the cluster did better on two slow ones was not traced.

Times are to an alert's `issued`, so delivery is not in them. One connection a receiver was not run.

## Again, on 23c767cf

With seed 1001 and seven losses, on cores that other clusters filled, it passed. The cluster alerted the nine well-heard spoofs that `score` did: eight within 0.1 s of its time, and one 2 s later. Both missed the tenth, a jump of 2 km.
An earlier try on 11b6a3e0 alerted the same nine, but the rig gave up after two losses: `skywatch start` said that a node "did not start", and it loaded 24 s after it was asked. The message now says that it still may.
