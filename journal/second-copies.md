# Dropping a receiver's second copy

The receipts are still as here. How long a copy waits for one is now decided by [other rules](spares.md), and a node with a backlog [asks for them](asking-for-receipts.md).

In `world` each receiver feeds two data centres, and [both copies were recorded](two-connections.md). After a [cut of ten minutes](world-runs.md), the returning nodes held
800 million receptions, nearly all of them already judged. They had to pass through logs, links and scorers, and never did.

| option | verdict |
| --- | --- |
| Drop what another node's uptimes cover. | Not built. readsb drops frames on one connection alone, and an uptime only guesses where. |
| Record both, and keep the second from scorers. | Not built. Storage and links still carry it, and a replay would have to know what was skipped. |
| A key for each reception (9edaa6c). | It cost what it saved. Ten minutes of keys would be over 1 GB a node. |
| Compare bytes, and never parse the second stream. | Not built. It would save the most, but a node that takes over would know nothing of the feed's clock or repeats. |
| **A receipt for each run of a stream** | Kept. It is 24 bytes for each receiver in an entry, or 1.1 a reception in `world`. |

A receipt has the key of a run's first reception, their number, and the sum of their keys. The two nodes cut the stream at different places, so the other looks for the first key,
counts on, and compares sums. One rule then serves a prompt connection, a late one, a freeze and a backlog on disk, and it needs no copy's date.

## Why it is safe

- **No loss.** A receipt is made after the commit, is used once, and is the only reason to drop. Nodes need agree on nothing: if both wait, both give up and record.
  Keys have 61 bits, and only one receiver's receipts can be mistaken for each other.
- **No long wait.** A copy is in an entry at most 0.8 s after it was heard. It was 1.2 to 2 s in the runs below, until that [lost receptions](bugs/waiting-copy-lost.md).
  After one miss, a node stops waiting for that receiver until a receipt comes in time again.
- **Replay.** What is dropped never reaches a log. No stored format changed, nor the engine.
- **Silence.** A node tells no uptime over copies that it dropped, since a shard may have passed over the log that has them.

`test_no_fault_loses_a_reception` runs three nodes under random kills, freezes, cuts and lost messages, while each connection lacks 2% of the frames. It passed on 120 further seeds, from 100.
With receipts sent just before the commit, it fails on one of its eight.

## What it gained

    skywatch bench world --scale 0.25 --machines 6 --set seed=51207 --set quiet_s=25 --set duration_s=80 --fault cut-off --fault-s 15

f9d31ff0 ran in turn without and with the line that sends receipts, on an idle 32-core machine. There the data centre is frozen, not cut off.

| three runs each | both recorded | second dropped |
| --- | --- | --- |
| bytes a reception in the logs | 15.4, 15.3, 15.2 | 8.5, 8.9, 8.8 |
| and written to disks in all | 145, 146, 146 | 115, 116, 113 |
| scorers' cores | 2.34, 2.24, 2.32 | 1.80, 1.86, 1.86 |
| storage | 1.13, 1.01, 1.02 | 0.92, 0.93, 0.93 |
| archivers | 1.14, 0.94, 0.93 | 0.91, 0.90, 0.88 |
| ingest | 2.60, 2.49, 2.48 | 2.61, 2.64, 2.64 |
| all, in the 20 s before the fault | 6.9, 6.8, 6.9 | 6.5, 6.9, 6.6 |
| `partial` after the repair, s | 18.5, 14.8, 14.3 | 9.6, 9.5, 10.6 |
| verdict p99, s | 1.74, 1.67, 1.68 | 1.62, 1.67, 1.64 |
| longest, s | 3.5, 3.6, 3.5 | 3.5, 3.6, 3.2 |
| onset to alert, median, s | 2.06, 2.11, 2.06 | 2.13, 2.14, 2.05 |
| honest verdicts clean | 98.4 to 98.5% | 98.5% |

Each run alerted 267 of 269 attacks in 5 s, and none had a wrong answer. **We had taken second copies for half of the work downstream. With no fault they were about 3% of the cores**, since the engine
knew a prompt one cheaply. The gain is in bytes, and in backlogs.

`tests.faults datacenters --machines 6 --lost 60 --world medium --seed 5103 --each 3 dc1-is-cut-off dc2-loses-power dc3-cannot-send` really cuts them. All 3,977,414 receptions were recorded, no verdict took over 4.8 s,
and `partial` ended 8 to 11 s after each repair. It broke two of 40 promises, and was not run without receipts. One gateway showed `delayed` 4 s after the cut's repair. And two aircraft on one address,
sending 0.9 ms apart, were misordered, though the engine had the first copy of each. Ten minutes of `world` were not run for this entry. At 400,000 an entry, a full node should take two minutes.

## After a freeze

`bench peak --scale 0.5 --route twice --fault freeze`, with the load on the same four busy cores. One run each, all on seed 5101 but the last. The longest waits were 3.5 to 3.9 s.

| | `partial` after the thaw, s | second look |
| --- | --- | --- |
| 7d3f819a, on another seed | 10 | |
| receipts, 4,096 at a time | 7.7 and 10.7 | 50 and 68 s |
| 3 s of them at a time, and no room made for a new address in every frame | 8.1 | 19 s |
| and a node that wakes takes them in before it reads | 6.3 | none |
| and drops before it sorts, and [parses in parts](ingest-cost.md) | 5.1 | none |

We had expected the pace of the backlog to be the limit. In fact the node ran ahead of its receipts, and recorded most of the backlog before they came. Those copies then called for a second look at nothing.
Making room for addresses had taken ingest from 0.3 to 0.7 GiB. Of the last 5.1 s, the first sweep takes 1.8, and 2.8 are allowed for judging. In the run before, 45% of the node's time around the thaw went on fresh pages.

## What failed

With 63-bit keys, most runs stopped matching. Numba tells the compiler that signed sums never overflow, so it removed the mask after each addition. Nothing was lost, and only a count of what was left showed it.

## Limits

- Feeds with no counter are still recorded twice. Equal runs of theirs may be two sendings.
- A frame that either connection lacks spoils its whole run. In the simulation, losing 0.5% on each left about 7% more recorded twice.
- A steady delay on the path is invisible, and adds to the wait when the first node fails.
- A node that dies just after a commit may have sent its receipts and not its slices. In a large cluster, scorers then read that entry from the log [about 6 s later](bugs/receipts-before-slices.md).
- A waiting copy is only in memory. It is lost if the first node never recorded it, and the second crashes within that wait too.

## An outage of all storage is no faster

`bench peak --scale 0.5 --fault outage --set seed=5102` was `delayed` until 21.3 s after the repair, where the aim is 5. Ingest committed again at about 3.5 s, standbys took over at 5.8 s,
and scorers then went through the outage at four times the clock's speed. Only [putting live traffic first](cheap-lateness.md) could meet the aim, and that leaves the outage's messages unchecked. We changed nothing.
