# An independent check of the speed work

After 5beaca6d, ingest, gateways, log reads and the archive were rewritten for speed. A tester, a model that wrote none of it, tried to make unchanged programs lose data or answer wrongly.
It found no loss and no wrong verdict. It found [one stale answer](bugs/lost-waits-for-thawed-copies.md), which is older than that work.

## How

Each machine was a network namespace with an ext4 disk of its own. Feeders wrote Beast, and ended up to half of their writes inside a frame.
Two checkers read what they wrote, what clients got, and the exports. One was an earlier tester's, and one was new and shared no code with it. Neither was tried against a planted bug.
They ask that each reception is exported once, unless every node that took it crashed within a second, and that each message has one verdict.
They also check order, `after_seq`, regions and alerts, and that an operator's clients agree. A sample of verdicts was replayed after each run.

For a power loss, the machine's packets were dropped, its file system was shut down with no flush, and it started on a copy of the device. An unsynced file was gone each time.
Remounting the same device did not do that, since another mount namespace kept the old file system alive, and that run was discarded.

All ran on four busy cores, often two clusters at once. So the runs say nothing of the promised 5 s, which several exceeded.

## Runs

| commit | cluster | what was done | receptions | oldest loss before a crash |
| --- | --- | --- | --- | --- |
| 1644f654 | six machines, three data centres, entries of 0.4 s, two connections | A twelvefold surge on one core. Power loss of a data centre, of two machines, and of all six. | 490,258 | 0.15 s |
| d878b991 | the same, 40 ms apart | the same | 521,666 | 0.45 s |
| f2eca4a5 | three, 120 ms apart | Connections with holes, stalls and silences. Seven kills of ingest nodes, a pause, a power loss and a cut. | 223,550 | 0.71 s |
| 81458e3c | three | Nine clients that nap, read slowly or change gateway every few events. A kill, a reshard, a pause and a cut. | 1,413,457 | 0.17 s |
| 00f5d040 | three | Exports and backups throughout. A kill, every large lane damaged on one disk while another machine paused, and an empty disk. | 349,450 | 0.19 s |
| 00f5d040 | three, thin coverage | 14 pauses and cuts of 0.7 to 11 s | 195,431 | none |
| 8881da6d | the same | 7 of them | 119,644 | none |
| 00f5d040 | three, 80 ms apart, thin coverage | No fault. Spares with holes, beside feeds with no counter. | 189,610 | none |
| 1644f654 | three, from d751e578 | Two machines upgraded, one taken back, a pause and a kill. The rest followed after the load. | 158,558 | 0.04 s |
| d878b991 | the same | The same, with all of it and `upgrade --finish` under load | 134,712 | none |

The last column is of copies that no surviving node had taken, of which the promise allows 1 s.
The 13 exports that were made during faults lacked nothing over 3 s old. A restore of that run's backup exported the same receptions, verdicts and alerts, and replayed.

The four scripts of the earlier test under pressure pass: three on full disks at 1644f654, and the overload, with 6 million receptions, at 81458e3c.

## The stale answer

With one of three machines down and another paused, `lost` came 1 to 7 s after a status that said that all was on time.
That was so for 3 aircraft at 00f5d040, 27 at d878b991 and 28 at 5beaca6d. With the pause left out it was so for none.

## Leads

- After all six machines lost power, ingest nodes took no feeders for 41 to 86 s after they had loaded, until storage was back. They lacked cluster time, which [no longer waits for storage](bugs/restart-refuses-feeders.md#after-a-power-cut).
  Servers reloaded up to three times as they joined withheld groups, and their routes were made afresh. It was not timed on idle cores.
- A stream that resumes from an old id first says `delayed` with a `lag_s` near 0, though it is a minute behind.
- Coverage gaps opened around pauses of 11 and 26 s. Whether those notices were right was not checked.
- A spare's waiting copies do not hold back `held_from`, which takes the order of arrival for exact. One run aimed at that, and found no wrong order. It has since been [staged](bugs/waiting-spare-hides-arrival.md).
- Not tried: `skywatch feed` and hubs beside spares, entries over 1 MiB between data centres, cuts long enough to shelve many receipts, a damaged replica that must stand for election,
  trimming of shards' logs (which takes an hour), an object store, webhooks, and an upgrade of six machines.
