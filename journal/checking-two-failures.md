# An independent test of two failures

**The question for real machines.** [Any two machines may fail](any-two-machines.md), and verdicts are to be on time again 20 s after the second. Every run of that so far shared a few busy cores, or had 50 receivers.
Does it hold with a real load, with real losses of power, and with data centres 20 to 80 ms apart? One machine cannot say, since the survivors there get the cores of the dead.
Six machines of four cores are the fewest that the promise covers. Three more are for a second fault beside one machine that is down.

**The answer.** It held for all 18 second faults that were tried. Nothing recorded was lost, and no verdict was missing, doubled or misordered.
The status was less good: it [often said `delayed`](#what-did-not-hold) while verdicts were on time. Long cuts on one machine showed [two wrong answers](#long-cuts-and-the-newer-commands), which are cured.

## How

The tester was a model that wrote none of Skywatch. It took an earlier tester's feeders and clients, and wrote a new checker.
That has 22 checks of what feeders wrote, what four clients got, and the exports. It saw each of seven errors that were planted in a record.

These are two runs of 460 s for each cluster, at c3092d66. Each receiver fed two machines, and gave up a silent connection after 15 s.

| cluster | receivers | receptions a second | shards | receptions in both runs | alerts |
| --- | --- | --- | --- | --- | --- |
| six machines, two in each data centre | 1,000 | 62,000 | 2 | 57.4 million | 725 |
| three machines, with no distance | 500 | 26,000 | 1 | 23.9 million | 842 |

That is a third of `peak` on six. They were AMD EPYC virtual machines, whose hosts took up to a third of their time over a run, and 57% in one sample. Clients had no distance to any.

A loss of power killed every process and dropped unsynced writes. The kernel went on, so the proofs in `/dev/shm` were deleted before each start, as a boot would. Most such machines were cut off too, so that they failed silently.
A machine returned after about 50 s, unless it was the first fault of a series. A full disk lasted 8 s.

## Waits

A wait runs from the sending to a client. A message with no verdict would wait for ever. With no fault the p99 was 0.8 to 1.2 s.
"Late until" is when the last verdict that took over 5 s arrived, counted from the start of the second fault. The last two columns are for the 20 to 40 s that follow its first 20.
They leave out no recorded message.

| six machines: first fault | second | longest wait, s | late until, s | then p99, s | and longest, s |
| --- | --- | --- | --- | --- | --- |
| power: a shard's writer | power: its standby, at once | 9.6 | 8.4 | 1.1 | 2.6 |
| the same, in the other run | | 7.6 | 5.7 | 1.1 | 2.5 |
| power: the other shard's writer | power: its standby and the dispatcher, at once, with no cut | 9.7 | 11.5 | 1.2 | 2.7 |
| power: the first dispatcher's machine | power: the second's, 8 s later | 4.1 | never | 1.2 | 3.0 |
| power: a shard's first scorer | power: its third, 1 s later | 8.7 | 7.7 | 1.1 | 2.6 |
| power: one machine | power: the other of its data centre, at once | 3.8 | never | 1.0 | 2.6 |
| that data centre, for 4 minutes | a storage server killed | 6.8 | 5.8 | 1.0 | 2.4 |
| | an orderly restart | 15.4 | 18.0 | 1.0 | 2.6 |
| | a full disk | 15.9 | 16.8 | 1.0 | 2.5 |
| | a scorer, an ingest node and a keeper killed | 2.7 | never | 1.0 | 2.5 |

The roles are those of the layout. After the first fault of a run, another node may have been writing. Five of the 15 pairs were tried.
**Beside a lost data centre, a restart and a full disk had only 2 and 3 s to spare.** Each was run once, and the restart's own stop took 3.4 s.

| three machines, one without power; second fault | longest wait, s | late until, s | then p99, s |
| --- | --- | --- | --- |
| a storage server killed | 11.4, 9.3 | 12.2, 7.7 | 0.9 |
| an orderly restart | 8.1, 6.7, 9.0 | 7.4, 6.2, 8.2 | 0.9 |
| a full disk | 11.7, 11.8 | not computed, 10.5 | 0.9 |
| a scorer and a keeper killed | 6.7 | 5.1 | 0.8 |

## Losses

Every reception that a client's verdict named was exported once, and so was every one that a machine took over a second before it lost power. The oldest that was lost had arrived 0.3 s before.
In the first run of six machines, 221,445 copies were never recorded, of receivers whose connections went only to the two that failed or were being dialled again. The other three runs lost none.
Alerts had no gap, agreed between clients, and equalled the export.

The checker was wrong once. It asked for two alerts that were issued 5 and 7 s after the export had begun. It now asks only for those that a client had by then.
A sample of 20 verdicts replayed after one run of three machines. The other clusters were stopped before their replays ended.

## What did not hold

The manual says that from 20 s after such a loss the status is only `partial`. On six machines, 8 to 21% of the statuses in nine of those ten spans said `delayed`, though no verdict took over 3.1 s.
None did before the first fault, or on three machines. No status erred the other way. The cause is not traced. It may be [the small margin between data centres](bugs/far-link-stalls.md), used up by the busy hosts.

`status` often failed because a host was slow, and so took up to 146 s to pass after a repair.

## Long cuts and the newer commands

These ran on five busy cores, with 24 to 120 receivers, so they say nothing of waits. Two earlier checkers read them.

| commit | what was done | outcome |
| --- | --- | --- |
| dfd310e3 | One of three machines cut off for 670 s | Nothing lost. 229 of 66,105 messages had a second verdict, nearly all by receivers with one connection. Nine copies with a twin, from the last 0.3 s before the cut, were judged again too. |
| dfd310e3 | No majority for 6 minutes | Held. |
| dfd310e3 | No majority for 11 minutes, and then `rescore` | 7 second verdicts. **`rescore` said that 1,338 messages had had no verdict, and that three incidents were new.** All were stored. With a later `--until` it said so of none. |
| b31fe75f | The same, after [its cure](bugs/late-verdicts-overlooked.md) | Held. |
| a8bf7f32 | No majority for 11 minutes, with two connections | Held, now that the engine [remembers through a cut](remembering-through-a-cut.md). |
| a8bf7f32 | One of four machines cut off for 740 s, with restarts and a reshard | **1,386 second verdicts**, and 1,905 receptions exported twice. The stored ticks showed that healing had ended the hold. |
| b31fe75f | Such a cut alone; the same with healing off | 1,126 second verdicts; none. |
| 105f5c19 | Such a cut alone, after [its cure](remembering-through-a-cut.md#a-stand-ins-log) | None. |
| dfd310e3 | Six machines, a twelvefold surge on one core, a data centre's power lost within it, and later another's | 623,673 receptions, with waits of up to 32 s. No verdict was missing, doubled or misordered. The second checker got only as far as the losses, of which the oldest was 0.23 s before a crash. |
| dfd310e3 | One server: two power cuts, a kill and a full disk. Then growth to three machines, with a power cut during it and one after. | Held. The oldest loss was 0.19 s before a crash. |
| dfd310e3 | 68 warnings, while dispatchers were killed and paused, gateways were killed, and then everything | No gap or repeat. Three clients of each operator agreed, and so did 997 lists. |
| dfd310e3 | `views` of four of those clusters, against their exports | The verdicts were equal in every field. No archived reception differed or was missing. |

**Wrong guess.** We expected `rescore` to call an incident new if it had opened long before the period. Its alert each minute prevents that.

## After the last fixes

A second tester, also a model that wrote none of Skywatch, repeated the check at 2c769b21 with the same two checkers. Ingest's backlog, receipts and sifting had been rewritten since, and cluster time now [starts from a bound](bugs/restart-refuses-feeders.md#after-a-power-cut).
Each plan ran once, two or three at a time on seven busy cores, with 30 to 200 receivers. So these say nothing of waits.

**In all seven, nothing confirmed was lost, and no verdict was missing, doubled or misordered.** The last column is the oldest reception that a machine took and then lost, counted back from its crash. A second is allowed.

| what was done | receptions | oldest loss, s |
| --- | --- | --- |
| Six machines, a twelvefold surge on one core, a data centre's power lost within it, and later another's. Both checkers ran to the end. | 569,730 | 0.50 |
| One of three machines cut off for 690 s. Its ingest node was killed after 520 s with 2,606 parcels on disk, and it then lost power. Both were done again as it drained, with 2,561 and 2,285 left. | 941,204 | 0.39 |
| One of four cut off for 740 s and so healed away, with a restart, every scorer killed, and a reshard. This gave 1,386 second verdicts at a8bf7f32. | 252,004 | none |
| One of three cut off for 150 s at 17,000 receptions a second. Its ingest node was paused during the cut and just after, and another's later. | 4,726,148 | none |
| All six machines lost power at once, three times. Feeders were taken again 7 to 11 s after each start. | 177,159 | 0.34 |
| The same four times, twice while ingest nodes held what they had taken before storage was back. | 114,676 | 0.23 |
| One server: two power cuts, a kill and a full disk. Then growth to three machines, with a power cut during it and one after. | 311,074 | 0.12 |

In the last three, each loss of power also deleted the machine's proof in `/dev/shm`. The bound's file was not on the disk that lost its unsynced writes.
An earlier tester's four scripts held too: three of full disks, and an overload of 6 million receptions that once gave second verdicts.

**What the checkers flagged, and why it is no broken promise.**

- In two runs, one and four alerts that clients got were not in the export. Each was issued after the export's file had been written.
- The second checker called 12 frames of receivers with no counter doubled. Such a frame is sent again when an aircraft freezes, and none was exported more often than its receiver had heard it.
- The first checker expects no loss with two connections, also when every machine has lost power. The second allows each crash its last second, and found none older.
- Waits, `delayed`, gaps in tracks and coverage gaps were flagged round the overload, the double faults and the end of feeding. They were not judged.

**Not followed up.** A fifth of these skies' aircraft are spoofed, each with an offset of its own, and they were told as area events. One opened 19 s after all feeding had ended.

## Not tried

Two failures at `peak`'s load, or on more than six machines. A second failure before the first's return has been copied. Old or empty disks, and healing, on real machines.
A loss of power on all machines whose clocks then disagree. A cut of over half an hour, and the order of verdicts while a stand-in writes a lost machine's log under thin coverage.
