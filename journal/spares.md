# A second connection as a spare

In `world` every receiver feeds two nodes. [Receipts](second-copies.md) were to drop the second copies, but with entries of 0.4 and 0.6 s [they came too late](bugs/long-entries-keep-twins.md), so the logs,
the archive and the scorers all had each reception twice. The plan was to leave the second connection unparsed, and to match hashes of its bytes.

## What not parsing could save

`python -m benchmarks.ingest world 24 twice 0.6 12` does the work of one full node: 5,000 connections, and 135,000 receptions a second on each half. One run of 5beaca6d, on a busy machine:

| ms a second | | what an unparsed spare saves |
| --- | --- | --- |
| `recv` | 92 | nothing, since the bytes must be compared |
| parsing and intake | 186 | half at most |
| encoding | 39 | half, as does any way of dropping |
| the sieve, and other Python and NumPy | 263 | |
| all | 580 | |

So leaving it unparsed is worth a sixth, and the node's own bookkeeping was worth nearly half. That share [is the same now](ingest-cost.md#what-stands-in-the-way).

## Options

| option | verdict |
| --- | --- |
| Hashes of each read, and the spare keeps the bytes until the first node has committed | Not built. If the first node dies after its hash, the bytes are only in the spare's memory for up to 2.2 s. To keep the promised second the spare must give up at 0.8 s, and then an early hash gains nothing over a receipt. |
| The same with a deadline of 0.8 s | Not built. Two nodes never read at one instant, so some flush falls between their reads in every entry. Each such miss wakes a feed whose floor, repeats and allowances are cold. A prototype's feeds woke twice a minute. And the copy that was read first would often be the one dropped. |
| Write the spare's raw bytes to its disk | Not built. It is 118 bytes a reception, as much as all else that the cluster writes. A cut-off node would hold nine times as much as it does. |
| With entries of 0.6 s, wait on the disk for the next entry | Built, and not kept. When the first node failed, copies were recorded 1.25 s after they were heard, where the tests allow 1. The longer wait below does the same, but only while receipts are slow. |
| **Parse both, and let a spare's copies sit out 0.4 s, or 0.8 s where receipts are slow** | Kept. Both nodes know every feed, so a failure wakes nothing. Receipts are unchanged, so nodes of d751e578 take part. |

## The rules

- A receiver is a *spare* on a node while receipts from a node of higher rank keep coming in time. If neither node is well, the usual first one still ranks higher. It stops being one when it has had none in time for 0.5 s of its stream.
- Its copies go into the entry 0.4 s after their own, less what has had a receipt by then. What is left is on the disk 0.8 s after it may have arrived, unless the log has it.
- While receipts are taking over 0.4 s, copies wait 0.8 s. They go to the disk at the same time as ever, and sit out one more entry there.
- A copy that was read a tick before the recorded one is recorded too, since it has the first time.
- Nothing waits on a node whose disk has refused a parcel in the last 30 s, or that is stopping.

The old rule counted 0.8 s from when a copy was *heard*, and needed an entry to end by then. A feeder's flush used that time up. The promise is about when it *arrived*, which the last read of its socket bounds, so the new rule needs no counter and no timer.

Large clusters now tick every 0.4 s, and never 0.6. That is half as many messages again between logs and scorers, but a quarter fewer reads of each socket.

## What failed

- **Waiting because a receipt came before its copy.** That does show a late connection, but chance gives it too. Both nodes then waited for each other, and a copy took 0.59 s in place of 0.3. A late connection now waits only for the rest of a run that it has begun.
- **Ending the wait at the first miss.** A sparse feed's read is often one copy, which just missed the other node's read. With entries of 0.4 s, 3% more were recorded twice.

- **One wait of 0.4 s.** It recorded each reception once on one machine, and about 1.6 times in the whole `world` (b1414d02). There a node took about 0.2 s over its sweep and 0.3 s to commit, judging by what waited, so most receipts just missed.
  Always waiting 0.8 s would record copies 1.2 s late when a node fails, also where nothing is gained. The longer wait has a price of its own: what has had no receipt at 0.8 s is written to the disk, at 150 ns a copy.
- **Keeping unused receipts in the hash table.** A copy that is recorded twice leaves one. In that run matching took a tenth of the node, against 3% on one machine, probably since each look-up missed the cache. After 10 to 20 s they now go to the shelf.

## After a cut

The shelf and the deliveries below have since been [replaced](asking-for-receipts.md).

A returning node is sent ten minutes of receipts within seconds. They went into one hash table of up to 540 MB, which stopped the node each time that it doubled, and took no more than 8 million. A full node needs 7.5 million.
Old receipts now lie on a shelf as they came, and enter the table only when the backlog gets to their time.

That was not what held up the repair of the whole `world` (b1414d02, a cut of five minutes). In the first 100 s after it, the returned nodes dropped almost nothing, of their backlogs or of their live copies. After 200 s, 570 million of 677 were left.
We read the causes from the code, and staged the first three with answers that take 1.5 s.

| cause | cure |
| --- | --- |
| A delivery of up to 1 MB had 1.1 s to be answered. Over full links it was sent again and again, and the next never was. | It has 5 s. |
| New receipts queued behind the old, so a returned node recorded every live copy too. | Each new delivery goes at once, by itself. |
| The node recorded its backlog while the receipts for it were on their way. | A backlog waits for the receipts that a node says it still owes, for as long as they keep coming. |
| A copy that was read 0.1 s before the recorded one is kept. A busy survivor's sweeps end later than an idle node's, and any flush between their reads is such a copy too. | A node that is not well reads 30 ms early. The share of these copies was not measured. For a while it was 50 ms, with a difference counting from 0.15 s, which weakened the promise of first times. |

At 070f97ff the whole recorded about 1.05 copies with no fault. After a cut of ten minutes, a returned node with 201 million copies dropped 0.1 to 1 million a second, and had 148 million left after 120 s.
During that cut, the surviving pairs dropped only about half of their second copies. A commit of over 0.6 s leaves a node not well for 5 s, and two such nodes did not wait for each other. One of them now does. That this was the cause is a guess.

The slowest returned node dropped under 0.1 million a second at first, and spent a seventh of its time matching. What sifting had left could be 400,000 copies at most, was sifted again after every entry, and left only as fast as the shards took it.
Now 3 million may be left, and only the first and last of them are sifted again. That is staged, and was not run on the whole.

A backlog's copy costs 150 ns to hold, 20 bytes of disk with the spare file, and 90 ns to read back and drop. The node must hold them all, since it cannot know what the others got.
