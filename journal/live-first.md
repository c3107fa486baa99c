# An ingest node that nobody waits for

[The earlier design](stalled-ingest.md) tried to keep a stalled node's messages in order, and needed
pulses, thaw pacing, a deadline and careful resets to come close. Late verdicts removed the need. What is
left for ingest is to lose nothing, and to keep its backlog out of the way of live traffic.

## Live traffic first

A log is read in order, so a backlog of four million receptions delays everything behind it, however
little scorers wait. The options:

| option | why not |
| --- | --- |
| A second log for backlogs | Twice the streams, followers and archive ranges, for something that is nearly always empty. |
| Leave the backlog in the sockets, and pace it | That was thaw pacing. A connection's live frames are behind its old ones, and readsb drops a server that does not read. |
| **One log, out of order** | The log must say what it lacks. |

Only the last was built. Each tick's batch is a numbered parcel. An entry takes the fresh ones and 75,000
old receptions, and lists the numbers still waiting as ranges. After a crash, a file on disk is
recorded only if the last entry lists it or predates it, so an old copy of the disk repeats nothing.

Going out of order broke one thing that we nearly missed. An uptime says that a receiver's copies are
all in, and a fresh one reaches back 16 s, over copies that still wait. The engine would have taken that
for silence. We first cut every uptime short while anything waited. Then one feeder with a large
backlog could have cost all others their evidence, so only the receivers in waiting parcels are cut.

FAULTS

## When to send feeders away

The first rule was: when the log is 2 s behind, unless every other node is slow too. On twelve real machines
under overload, some node always looked well for a second. Nodes refused feeders 79 times, and 30% of
all frames were dropped while feeders moved. Two nodes ran out of files under the herd, and then took
a parcel that they could not open for a damaged one. That was a real loss.

Now a node keeps its feeders, and reads to its disk, unless its own machine is cut off or slow, or most
others have kept up for 5 s. It keeps 256 files spare, and only a missing or corrupt file counts as damaged.

## No resets

A feeder that never reads now stays on a node that is cut off. It used to be reset, with three conditions
to keep that from losing a write. What it sends is held on disk, and is only late.

## The relay

`skywatch feed` bound each piece to one node on disk before sending it, which cost several synced
writes a second. Since readers merge copies, it now keeps pieces in memory and resends to anybody. For a feed
of 2.6 kB/s over TLS, 40 s each:

| | before | after | after, with the cluster down |
| --- | --- | --- | --- |
| written, GB a day | 11.3 | 0 | 0.56 |
| memory, MB | 148 | 29 | 29 |

The price is that a power cut during an outage loses up to 8 s, not 0.2.

When many feeders return with backlogs, one's acknowledgement can wait behind the others' for longer than
its patience. It would resend elsewhere, and make the queue longer. So a node acknowledges after each commit
even when it has nothing new to say, and a feeder leaves only a node that is silent.
