# How a shard runs

The rules of `live/scoring` in one place, each with its reason. No user can observe them one by one, so [the manual](../docs/architecture.md) leaves them out.

## When a shard ticks

Each reception log has a watermark: the time up to which its ingest node has recorded what it heard. Nodes advance it every 0.2 to 0.6 s.
Larger clusters take the longer steps, since each costs a message for every pair of ingest node and scorer.

A time is due when every log has reached it, or 0.3 s after half of them have. A log that is passed over is not waited for again until it has
caught up by itself. None of its entries is skipped, and the engine has [a place for input of any age](../docs/ordering.md). So a stalled node costs the other
messages 0.3 s once, and its own get late verdicts at worst.

- A tick takes only so much of any backlog, and less while the shard is late, so that live input goes first. An entry that is mostly live is never put off.
- After an outage a shard waits for each log that is going through it quickly, since their copies belong together.
- No log can take a shard ahead of the scorer's clock.
- With nothing to record or judge, nodes and shards send their watermarks over the bus, and seldom write.

A tick is `partial` while a log that it passes over is more than 2 s behind the clock, or its node says that it still holds a
backlog, or gives receptions that it has held for over 3 s, and until the engine has judged that. If it is so of more machines' logs than [may fail](../docs/administration.md), and not all in one data centre, operators are told `delayed`,
since a message that several nodes heard may then be late too. Each tick stores when both end, so a new writer carries them on.

## How input reaches a scorer

A scorer asks each ingest node for its shard's *slices*, from a given entry on. One that is behind gets more in each answer, so lateness makes no more traffic. It repeats a request only when a closed connection may have lost it. After a second it sends a tiny probe, whose answer would queue behind the slices, and so shows whether they were lost.
It reads whole entries from the log only while that node does not answer, or in a cluster of three machines and at most three shards, where that is local and as cheap.

## Who writes

[`Duty`](../docs/storage.md) moves a shard to its standby when the writer is silent, cannot write, or is on a
[slow machine](../docs/storage.md). It also moves when the standby *outpaces* the writer: it is mostly idle, while the writer has a backlog that it is not gaining on.
The preferred scorer then stays the standby for up to a minute.

A standby catches up before it fences, so one that is still loading never deposes a writer that has only paused.
A writer that can be reached is warned first. It stops between two ticks, and so goes on as the standby with no reload. A standby that thinks better of it takes the warning back.
One that has run a tick and could not commit it must load a checkpoint.

A standby runs at the writer's priority, and gives way to late work on its machine in two cases. One is when it is too far behind to take over.
The other is overload: its shard is over 2 s late, and it is too short of processor time to do better. It then rests, and `status` says that it is behind.
If its writer fails meanwhile, it first has to run up to a minute of input again.

## The reserve

A third scorer that ran every tick would cost as much as the standby. So it runs none, and only copies each [local checkpoint](#checkpoints) from the writer.
Standbys tell each other that they are there. When the first falls silent, because it has failed or has become the writer, the reserve loads its copy, runs at most about 17 s of input again, and is the standby.
If the writer is silent too, it then takes over. Of two standbys that are ready, the later in the layout goes back into reserve.

## Samples for learning

Each writer sends the calibrators and the learner its samples for each second of traffic. They take those in order of
time, as far as half of the shards have got. So no late shard stops them, but while more than half are stopped, nothing is learned.

A shard that is behind that half has its samples dropped, and judges by the model of its own time. One that is ahead has them held, and judges by older clocks, and soon by none.

## Checkpoints

A checkpoint is the engine's whole state after one tick, saved in a replicated ledger. Each tick names the newest.

| saved | why |
| --- | --- |
| after each 60 s of input | It bounds the work of a replay. Reception logs are trimmed only behind it. |
| when a standby has to load one, and the newest is old | A restart then costs the standby about a second. |
| by a writer that did not get its state by following the log | Others must start from the same state. Its first tick waits for this. |

In between, a writer that is on time saves some in its own data folder. Those shorten a restart of both scorers, as after
a power cut, and the reserve's start. One is used if its checksum holds and the log has its very tick.

## Upgrades and divergence

A release that changes the engine cannot run the old ticks again. Nor can a standby that has got another result than the
writer, which it logs as `diverged` and counts in `skywatch_divergences_total`. With a writer running, it loads a later
checkpoint. If it has to take over first, it *salvages* the shard. A standby whose writer has another engine keeps a salvage current, and takes over only if the writer stops.

| what | comes from |
| --- | --- |
| every `seq` and open incident | the checkpoint's carryover, whose layout never changes, and the ticks since |
| which messages have been judged, which aircraft are owed a `lost`, what alerts have said of each incident, and how long it has been clean | the last ten minutes of ticks, as far as the log still holds them |
| evidence, and messages that were still waiting for a verdict | a *rehearsal*: this engine, run on the same ticks' input since at least 15 s before |

A first tick must name a saved state, and saving one takes seconds. So a writer that is told to stop stays, for up to 40 s, while such a standby saves its salvage and then each tick that follows, as one checkpoint.
The takeover only ends that entry. If the writer crashes instead, verdicts wait for the whole save.

## Changing the number of shards

`skywatch reshard` has each shard save a checkpoint, and then begins a new generation of shards. Each new shard fences the old logs that had its aircraft, ends them
with a seal, and runs them again from their checkpoints for its own aircraft. The old writers go on until then, but need not be alive. Readers
finish every log of one generation before they begin the next.
