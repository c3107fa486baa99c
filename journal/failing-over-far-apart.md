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

The peak with two connections, on nine AMD EPYC virtual machines of four cores in three data centres, with 0.1% loss, BBR and packets of up to 9,000 bytes.
Their network's tunnel took up to a core of each. Three such clusters ([method](../docs/guarantees.md#running-the-checks), seeds 4120 to 4122) each had six faults of 30 to 38 s. A loss of power dropped all unsynced writes.
Each cell has the worst p99 of any 10 s, and when `status` passed after the repair, in seconds. With no fault that p99 was 2.3.

| | dc1, 20 and 80 ms from the others | dc2, 20 and 40 ms | dc3, 40 and 80 ms |
| --- | --- | --- | --- |
| loses power | 2.7; 27 | 3.0; 27 † | 2.9; 31 |
| freezes | 2.8; 17 | 2.9; 12 | 2.7; 20 |
| is cut off | 3.5; 19 ‡ | 2.8; 12 | 2.5; 14 |
| cannot send | 2.7; 16 | 3.2; 14 | 2.5; 19 |
| cannot hear | 2.5; 15 | 3.0; 19 | 2.7; 20 |
| returns with empty disks | 2.9; 32 | 3.1; 28 † ‡ | 2.9; 30 |

† `delayed` showed more than 20 s into the fault, for up to 6 s. ‡ It showed after the repair, for up to 5 s.

None of 345 million receptions was lost or recorded twice. There was no false clean or false incident, no alert was lost or repeated, and 908 verdicts replayed. Every cut-off gateway sent its clients on.
In 57 million messages, one had a verdict too many, six were against both orders, and two `lost` came up to 0.4 s early. 31 deliveries took 5.0 to 5.6 s, and `partial` once outlasted a repair by 21 s.
The archive's own files were not checked.

**Healing.** A fourth cluster lost its busiest machine, with the wait set to 20 s. `status` passed 143 s later without it, and again 151 s after its return. The worst p99 was 2.6 s, and `delayed` showed twice after the return, for under 2 s.
All that feeders wrote was recorded once.

**A rolling upgrade misses 5 s.** On the same machines (seed 4133) it took 179 s. Its three changes of engine left streams 8.7, 6.1 and 5.6 s behind, and no other restart more than 2.5 s. Its promises were not checked.

Three clusters ran side by side, and each fault struck the data centre that the last had sent duties to. A fourth healed a machine.
The runs up to here took about 140 core-hours. The answer to the question: with cores of their own, `delayed` followed 2 repairs of 18.

A rolling upgrade followed, at be97fed7. Each change of engine took 1.3 to 1.4 s to make its checkpoint of 20 MB, and 4.6, 1.0 and 1.4 s to append it. So a quicker append alone would leave a lag of about 4.5 s.
One restart also showed `delayed` for 8 s with no lag, which we did not trace. We had to give the machines back before that run's check ended.

**What we lost.** In the first run the feeders began 30 s before the operators had their tokens, so 900,000 verdicts seemed to be missing. `listen` now says when it is ready.
One fault came 7 s after its planned time, and we took the last three faults' times from the nodes' logs.

**Not the cluster's.** Four times, a receiver's frames were missing for up to 2 s, 713 in all. Its feeder had written them to neither of its open connections. We think that it was thinning its output after a burst, as readsb does.

## Suspects that were left

- The logs numbered 0, 1 and 2 start on three neighbouring machines each, so one machine of nine holds all twelve busy lanes, beside an ingest node and a writer. It was the busiest, and its shard was the late one in the worst of the eighteen.
  A wider stride would even that out, but must keep checkpoints off the ticks' routes.
- A returned ingest node writes entries of 2 MB through a far leader, at up to 1.1 s each. A shard that is over 2 s behind then waits for that log too. That fits the one return with a lag of 3.5 s.

## A question for nine machines, again

Peak does not fit on five cores. Where does a tick's time go while only the two far data centres are left, does giving each busy log routes of its own shorten it, and how long does a
[change of engine that was saved ahead](rolling-upgrades.md) hold its shard? That takes one cluster for each variant, side by side, for ten minutes of load.

## The answer

Three clusters had the same four cuts (dc2 for 60 s, dc1 for 30, dc2 for 60, dc3 for 30) with uneven feeders, at a draft of b3aa2645, on seeds of their own. A fourth was upgraded. That took 75 core-hours.
Machines differ, and each variant ran once.

| | neighbouring holders | a stride for each kind of log | that, and a sixth of a backlog's pace |
| --- | --- | --- | --- |
| p99 of a commit with only the far two left, s | 0.29, 0.28 | 0.37, 0.30 | 0.27, 0.32 |
| the most that a committed tick lagged after a return, s | 1.85 | 1.14 | 0.94 |
| `delayed` after the four returns, s | 3.7, 2.3, 1.7 | 0.1, 0.1 | none |
| `partial` outlasted a repair by, s | 14 to 23 | 11 to 16 | 21 to 39 |

So the stride did not shorten commits, as we had expected it to. It stays for the returns, where no one machine now copies every lane. It has a cost: two dead machines in different data centres stop a reception or shard log
for 18 of the 27 pairs, where it was 7, though now only one log each. The slower pace was dropped, since a backlog is on one disk for as long as `partial` shows.

**A stall that we had blamed on slow commits.** Twice a writer did nothing for 1.5 s, and streams fell 3.2 and 3.7 s behind. That is how long a warned writer waits to be fenced. In one case four slow commits came just before, so we take it that
its standby thought it could do better, warned it, and called the takeover off as the writer caught up. A simulation of that paused for 4.1 s. The warning is now taken back, and a takeover that has begun to fence is not called off.

## The wrong answers of the first eighteen

We made their worlds again from the seeds.

| seen | cause |
| --- | --- |
| Six pairs against both orders | Each was two flights on one address, sent 1 to 14 ms apart. Their first copies came within 70 ms of each other, but were read in different ticks. |
| One spare verdict | The same bytes were sent twice. One receiver's copies of them had counters 41.6 s apart, and came 0.85 s late. We did not prove that to be the cause. |
| Four `lost` too soon | Each aircraft had one hearer, whose next copy was read 9.6 to 9.99 s into the silence, and had not reached the engine at 10 s. A copy can wait for a receipt, or be in a log that is passed over, with no `partial`. `lost` now comes 0.6 s later. |

## The second eighteen

The question was whether the finished release keeps every promise. Eight clusters ran side by side at a475bf61, for 207 core-hours, and [data-centre-runs.md](data-centre-runs.md#losing-a-data-centre) has their figures.
With even feeders, no answer was wrong and `delayed` never came late, but [one cut missed 5 s](bugs/far-link-stalls.md). With uneven ones, the cuts of the day's first visit had put 750 to 1,360 messages of 13 million against both orders. Now it was one of 57 million.

| seen with uneven feeders | what is known |
| --- | --- |
| 56 receptions were not recorded. | They were written within 1.4 s of a freeze's end. We did not keep which connections had them, so this is untraced. |
| One export and two replays said that no archiver had a sound copy of a segment. | The export's segment was on three machines, and all three commands worked minutes later. A reader gives a first chunk 2 s, and the listener was running two exports and several replays at once. That is our guess. |
| 74 receptions were exported twice, and 60 deliveries waited out much of a cut. | Nearly all are from cuts and freezes. They may be held copies that were taken for further sendings. |
| 22 times no `lost` followed a backlog's verdict. | Each stood for under 0.3 s before the aircraft's next. |

Over all eight, three `lost` took 12.1 s, which is the cost of waiting 0.6 s for copies on their way. Three receivers' frames, 406 in all, were again written to no connection.

**What we got wrong.** A slip in our script left two of each cluster's six faults out of its record, so we added them and ran the queries again on the same record. No verdicts were picked for replay from just after those two.
For the cluster whose export failed, that stretch was exported again first.
