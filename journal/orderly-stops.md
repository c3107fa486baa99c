# Restarting a machine while a data centre is lost

**Problem.** In the whole `world`, such a restart made verdicts late for 20 s, though the machine stopped in 2.6 s. Most lanes then have three replicas of five, so the restart takes their majority for as long as its server is down.

## Where the time went

`python -m benchmarks.failover restart-in-cut`, on five cores of a busy host. Seconds, from one run on six machines and one on nine.

| | before | now |
| --- | --- | --- |
| The stop, until the server is told to end | 1.3; 1.2 | 2.9; 2.8, in which no verdict waits |
| The server ends, leaves its proof, and a new supervisor starts | 3.7; 2.9 | 3.1; 3.0 |
| Asking for a newer layout, and loading | 3.2; 2.6 | 1.0; 1.2 |
| The gate, and the server's start | 3.5; 2.1 | 2.1; 2.2 |
| **The server was down for** | **10.4; 7.6** | **6.3; 6.3** |
| **The longest wait of a verdict** | **15.9; 14.3** | **10.5; 9.2** |

So a verdict now waits 3 to 4 s longer than the server is down, where it was 5.5 to 6.7 s. The host was busier in the first run, which flatters the gate's row.

| found | cure |
| --- | --- |
| A start waited 2 s for the silent machines' layouts. | It goes on 0.3 s after so many servers have answered that the rest are no majority of a lane. |
| Keepers hurried elections that could not be won. Each doubled the pause before the one that could. | They wait for a majority. |
| The stopped server soon counted as away, so its lanes leapt. That deposed leaders which would have resumed at once, since a leader stays for 10 s with no majority. | A lane leaps only while it has a majority. |
| Writers moved leaders for 2.5 s after the majority had gone, as the leader still called the replica current. | They go by their own probes. |

## Handing over

Scorers and dispatchers already told their standbys as they stopped, and those took over 0.3 to 0.6 s later. JetStream also steps down as it ends. But it gives up both lanes of a log at once, to any follower, and its clients stay on it while it no longer answers.
With no other fault, that once held alerts for 2.3 s and verdicts for 4.4 s, and once did no harm.

A machine that is leaving is now treated as a slow one. Its keeper says that it is slow, so clients use other servers and nobody hands it anything. The keeper gives up one lane of each log at a time, and the servers' own group, and ends after 3 s at most.
In one such restart no alert then waited over 0.5 s, and no verdict over 2.6 s, against 2.4 with no fault. A stop takes up to 1.7 s longer.

| option | verdict |
| --- | --- |
| nats-server's lame duck mode | Not tried. By its source it also gives up every lane at once, and it then closes clients one by one. |
| Leave it to the writers, which move leaders off slow machines | They look once a second, and rest a lane for 8 s. The logs of the machine's own ingest node have no writer by then. |
| Hand over on every SIGTERM of a keeper | Keepers are also restarted while replicas move. So the supervisor uses a signal of its own. |

## At full size, it is still missed

In the whole `world` at 79cdbe5f the server was down for 8.6 s, and most shards resumed 1 to 3 s after its return. But three periods had a p99 of 14.7, 11.8 and 7.9 s, and the longest wait was 19.6 s.

| | s |
| --- | --- |
| The server ends, and the stop waits a second for silent servers to take its proof | 2.1 |
| Python starts twice | 1.9 |
| The gate reads the disk, and then asks the others, in about nine round trips | 2.4; 1.4 |
| JetStream opens its lanes | 0.8 |

The rest is catching up. Ingest nodes had held 9 s of input, and 15 s after the server's return some verdicts were still coming from that backlog. Three of the twelve shards, on two machines, were still over 5 s behind 11 s after that return, and their engines took up to 0.44 s a tick. Meanwhile leaders that had been moved for the restart were being moved back.
Not tried: asking the others while the gate reads the disk, and leaving leaders alone until the shards are on time.
