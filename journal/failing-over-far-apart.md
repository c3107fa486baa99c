# Failing over between distant data centres

**Problem.** Only 11 of 18 losses of a data centre met every timed promise. The worst p99 was 6.7 s, and `delayed` kept coming back.

## The timeline

We logged every slow step of every node, beside the lag that clients were told. This is the worst case, on the medium world: dc2 can send but not hear, and its shard's standby is 80 ms from the only other replica.

| wait, in series | s | cure |
| --- | --- | --- |
| The deaf writer goes on beating, and the standby then counts five silent beats. | 1.4 | Two are enough if its own probes have just lost a whole data centre. |
| It proves that both lanes have leaders, and fences them. | 0.35 | None. |
| It confirms the registry, asking machines that hold no replica on the way. | 0.26 | Known replicas are asked before their neighbours. It then took 0.09 to 0.11. |
| Its first ticks go to lane `a`, wherever that is led. | 2 round trips each | It starts on the lane that took its fence first. |
| Gateways get no answer before the first tick, and probe every 0.4 s. | up to 0.6 | The new writer serves the ticks that it verified as a standby. |
| They read the dead writer's last ticks from the log, and ask again. | 0.1 to 0.5 | The same. |

At peak, on nine machines, that fault went as follows. Each row is one run.

| | took over, s | most lag, s | worst 10 s p99, s |
| --- | --- | --- | --- |
| before (8e127d01) | 2.4 | 4.1 | 4.5 |
| all but the first cure | 2.1 | 3.8 | not checked |
| all | 1.8 | 3.0 | 3.0 |

In the other losses the standby took over after 0.9 to 2.0 s.

**A wrong guess.** We first had the standby count the time for which the writer's last beat said that it was stuck on a write. The deaf writer was not writing: it was waiting for input. That rule is in 745d2909, and gone.
The shorter wait seldom deposes a live writer. If the lost data centre is not the writer's, it led one of the lanes, so the takeover waits for an election, and the next beat calls it off.

## Where lanes are led meanwhile

Leaders were kept apart even with one replica away, though either remaining death then stops both lanes. So half of all entries crossed the long link twice. And a lane leapt while in use, to a leader drawn by lot.

| option | verdict |
| --- | --- |
| Let the old leader win its own leap | Not built. A vote request reaches every replica, and each then draws its own wait. |
| The keeper asks the writer before a leap | Not built. It needs a protocol, and a timeout for logs with no writer. |
| Lead both lanes from beside the writer, which uses each for 8 s. Only an idle lane leaps. | Chosen. Neither side needs to know of the other. |

From 6 to 20 s after that fault, the most lag went from 2.4 to 1.7 s, and no append of a reception or a tick took over 0.51 s.

After a repair, writers parted their leaders at once, while the returned replica was still being copied from them. They now wait until it has caught up. That came after the eighteen below, and its gain is not measured.

## Nine machines

[guarantees.md](../docs/guarantees.md#losing-a-data-centre) has the eighteen. Three clusters ran side by side, and each fault struck the data centre that the last had sent duties to. A fourth healed a machine.
All the runs on this page took about 140 core-hours. The answer to the question: with cores of their own, `delayed` followed 2 repairs of 18.

A rolling upgrade followed, at be97fed7. Each change of engine took 1.3 to 1.4 s to make its checkpoint of 20 MB, and 4.6, 1.0 and 1.4 s to append it. So a quicker append alone would leave a lag of about 4.5 s.
One restart also showed `delayed` for 8 s with no lag, which we did not trace. We had to give the machines back before that run's check ended.

**What we lost.** In the first run the feeders began 30 s before the operators had their tokens, so 900,000 verdicts seemed to be missing. `listen` now says when it is ready.
One fault came 7 s after its planned time, and we took the last three faults' times from the nodes' logs.

**Not the cluster's.** Four times, a receiver's frames were missing for up to 2 s, 713 in all. Its feeder had written them to neither of its open connections. We think that it was thinning its output after a burst, as readsb does.

## Not tried

- The logs numbered 0, 1 and 2 start on three neighbouring machines each, so one machine of nine holds all twelve busy lanes, beside an ingest node and a writer. It was the busiest, and its shard was the late one in the worst of the eighteen.
  A wider stride would even that out, but must keep checkpoints off the ticks' routes.
- A returned ingest node writes entries of 2 MB through a far leader, at up to 1.1 s each. A shard that is over 2 s behind then waits for that log too. That fits the one return with a lag of 3.5 s.
