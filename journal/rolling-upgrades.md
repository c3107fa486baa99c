# Upgrading one machine at a time

**Problem.** An upgrade stopped every machine: 30 s with no verdicts, and plain Beast lost. Two things forced that. A new release wrote formats that the old could not read,
and a standby with another engine could not run its writer's ticks again.

## Formats

A release that changes a format adds an *edition*, and the layout says which is written. `skywatch upgrade --finish` raises it once every machine has answered with the new one. A release refuses
a cluster whose edition it cannot write, so a machine that was away cannot come back on the old one. Negotiating each format by itself was not built: there are over twenty, and they always change together.

The samples that scorers send the calibrator were tagged with the engine's version, and a calibrator dropped all others. In a mixed cluster it would have heard only some shards. They are now a format like the rest.

## Engines

| option | why |
| --- | --- |
| Ship the old engine in the new release, and switch at the last step | Not built. It keeps code only for the old release, and doubles the compiling. |
| Let scorers run from the old installation until the last step | Not built. All shards would then change engine at once, like a reshard, which holds verdicts for 8 s at peak. And the new engine could not be tried while there was a way back. |
| Salvage at the takeover, as after a full stop | It works, but first reads ten minutes of ticks and loads the model. The standby never counts as ready, so `status` cannot pace the restarts. |
| Keep the salvage current | Chosen. The standby takes each committed tick by what it said, and follows the model. A takeover then costs one checkpoint. |

Each shard changes engine once on the way up, whichever of its scorers goes first. The same code serves the way back.

**Proof.** The fault `upgrade-machines-rolling` builds a copy of the source with the next engine, and a tick format that is written only in the next edition. One machine goes up, back, and up again with
the rest. In a first run with 50 receivers on two connections, the shard changed engine three times. All 149,253 receptions were recorded once, no message had two verdicts or none, no verdict was
late by the promise for one failure, and 210 verdicts of both engines replayed.

**At peak it missed 5 s.** One run of `python -m tests.faults datacenters --seed 8301 upgrade-datacenters-rolling`: nine machines 20 to 80 ms apart, sharing 28 cores with another such cluster.
All 50.8 million receptions were recorded once, no alert was lost or repeated, and 216 verdicts replayed. But each of the three changes of engine stopped its shard for 8 s. The worst 10 s had a p99 of 10.5 s,
and the longest wait was 12.5 s. Of 9 million messages, 11 runs of repeated bytes were short of verdicts, and one pair was misordered.

The first tick took 1.4 to 1.8 s. The other 6 s went to reading the last 11 s of whole reception entries, and saving them in the checkpoint.

## Rehearsing

That salvage also kept no tracks, and so [missed a jump](bugs/new-engine-misses-jump.md). Both faults had one cause: the new engine first met the input as it took over.

Now a second engine runs each committed tick's input as it comes, and its verdicts are thrown away. At the takeover the salvage groups the last 5 s of receptions, which it has in memory, so that only the
unjudged messages stay open. It then copies each aircraft's tracks from the rehearsal, and saves that state. The checkpoint holds no input, and the first tick is an ordinary one.
A salvage with no standby, as after a full stop, first rehearses the last 15 s.

| not chosen | why |
| --- | --- |
| Let the rehearsal itself take over | Two engines need not number the same messages, or open the same incidents. What was said must come from the log. |
| Start tracks from the last verdicts' places | It gives the motion, but none of the evidence, so every aircraft would be unchecked for some seconds. It also needs a second way to build a track. |
| Rehearse 5 s behind, so that its tracks are never ahead of the verdicts | Every track would have a gap, in which a small jump can hide. A track that is one message ahead does no harm. At two, the first gets a late verdict. |
| Name the input in the checkpoint | Replay would have to find it, and the first tick would still work through it. |

The rehearsal is told which incidents are open as it begins, or it would take a spoof's end for a start.

One wrong guess: we copied the tracks before grouping. Matching takes an aircraft with no track for one that another engine judged, and only then notes the counters that show a repeat. A test caught the lost verdict.

Evidence also let the new engine speak before any new input came, and the sample of an old release showed a second fault. Its alerts gave no offset, so any offset seemed to have tripled, and an acknowledged incident alarmed again.
An unknown offset now renews nothing.

**What is left of the stall** is one checkpoint, which must be saved before the first tick names it. At peak that is about 20 MB, and up to 25 more with ten minutes of history. Its parts of 1 MiB are committed one round trip after another.
On simulated storage a takeover now pauses for under 1.5 s.

**At peak it still misses 5 s.** One run of `datacenters --seed 9131 upgrade-datacenters-rolling`, on eight cores that it filled, where the run above had 14. So the two cannot be compared.
The three changes of engine stopped their shards for 15, 13 and 11 s, and the worst 10 s had a p99 of 17.2 s. Other restarts gave 2.6 to 8.4 s. No alert was skipped or repeated, and the other promises were not checked.

| of the first two changes | s |
| --- | --- |
| until the standby had taken over | 1.4, 1.3 |
| making and encoding the checkpoint | 4.9, 4.0 |
| appending its 25 MB, in the second case through an election | 7.1, 6.4 |
| until the first tick | 1.9, 1.6 |

With cores to spare, an ordinary checkpoint's append took 2 to 9 s between these data centres. So no tuning will do: the first tick must not wait for it.
Sending a ledger's parts without waiting is unsafe. If one failed and a rival's mark took its position, the next would land after that fence.

## Saving ahead

On nine machines of their own, the three changes of engine left streams 8.7, 6.1 and 5.6 s behind. These were weighed for taking the save off the path.

| option | verdict |
| --- | --- |
| Tick at once, and save behind | Not built. It is the least code, but if the new writer died in those seconds, their verdicts could never be replayed. |
| Save ahead, and name the ticks that followed | Not built. Replay would need those ticks whole, and the archive keeps no routes, `lost` or changes to incidents. |
| Save only how the salvage was made | The same, for up to 43 minutes of ticks. |
| Save ahead every minute, so that a crash gains too | Not built. Two appenders depose each other, and trimming needs each named checkpoint to be later than the last. |
| When the writer is told to stop, save ahead, with the ticks that follow inside the same entry | Chosen. |

The entry holds both of the salvage's engines, and grows by a tick at a time. A record already said how many parts its entry has, and readers only ever asked whether it was the last, so an open entry needed no new record.
The old writer stays until it is fenced, and saves nothing more. Loading such a checkpoint gives an engine whose first ticks only follow the stored ones, so standbys, reshards and replay needed one line each.

| at peak, on nine machines, one run each | before | saved ahead (a draft of b3aa2645) |
| --- | --- | --- |
| the most lag at each change of engine, s | 8.7, 6.1, 5.6 | 2.4, 2.8, 2.2 |
| for how long a stream was `delayed` at each, s | not measured | 1.3, 1.2, 0.3 |
| a writer's stay, s | 0 | 11.5, 10.4, 5.8 |

The worst 10 s of the second run had a p99 of 3.8 s. Its longest stall was [no change of engine](failing-over-far-apart.md#the-answer). What is left of each change is 1.1 to 1.4 s from the fence to the first tick.
Grouping the last 5 s of receptions and copying the evidence took 0.6 s of one core, measured apart.

A writer that is stopped now also says so in a last beat. Its standby took over 0.25 and 0.31 s later, where it had waited out a second of silence, and neither restart showed `delayed`.

**Found on the way.** A change of engine forgot how long each incident had been clean, so 18 stayed open too long in one small run. The salvage now counts that from the verdicts.
Any that is not clean starts the count again, since it does not say which track it was on. So an incident can still close later than it would have, but never sooner.

**Left.** A crash of the old writer still waits for the save. So does a stop in the seconds, every half hour, in which a standby makes its salvage anew.

[data-centre-runs.md](data-centre-runs.md#with-uneven-feeders) has a later run, with its promises checked.
