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

Only the last was built. Each tick's batch is a numbered parcel. An entry takes the fresh ones and some
old receptions, and lists the numbers still waiting as ranges. After a crash, a file on disk is
recorded only if the last entry lists it or predates it, so an old copy of the disk repeats nothing.

Going out of order broke one thing that we nearly missed. An uptime says that a receiver's copies are
all in, and a fresh one reaches back 16 s, over copies that still wait. The engine would have taken that
for silence. We first cut every uptime short while anything waited. Then one feeder with a large
backlog could have cost all others their evidence, so only the receivers in waiting parcels are cut.

## How fast to drain

We first took 75,000 old receptions an entry, reckoning that a scorer takes a million a second. It does,
of live ones. Offline, an old one cost the engine 6 to 14 µs, even as a duplicate of a judged one. `bench peak`
with one of three ingest nodes frozen, one run each on a busy machine, with the waits of messages that another node heard:

| old receptions an entry | connections, freeze | worst period's p50 and p99 | over 5 s |
| --- | --- | --- | --- |
| 75,000 | one, 60 s | 9.8 and 13.5 s | 43,000 |
| 75,000 | two, 30 s | 9.6 and 14.7 s | 65,000 |
| 30,000, and scorers put live input first | one, 60 s | 3.7 and 7.1 s | 16,000 |
| **7,000 for each of the three shards** | one, 60 s | 0.6 and 2.1 s | 4 |
| the same, with a faster late path in the engine | two, 30 s | 0.5 and 2.0 s | 0 |

The third run was also short of processor time, and the engine changed between them, so the rate's own
share is not known. In the fourth, every message got one verdict, and the four late ones came during the freeze.
The price is that the backlog of a minute takes 40 s, with `partial` shown.

With 400 receivers and one of two nodes frozen for 20 s, the p99 afterwards was 2.2 s with one connection, 1.9 s with
two and 2.0 s through the relay, and no message was missed or judged twice.

## Unless everybody is behind

The fault check stopped all storage for 20 s. Every node then put its live traffic first, and 9 to 17% of that
stretch came out late and unchecked, though nothing had overtaken it. A node that hears few prompt peers
now goes through its parcels in order, and holds its log's time back. It needs no memory of the outage: the same
reports decide it at each commit.

## When to send feeders away

The first rule was: when the log is 2 s behind, unless every other node is slow too. On twelve real machines
under overload, some node always looked well for a second. Nodes refused feeders 79 times, and 30% of
all frames were dropped while feeders moved. Two nodes ran out of files under the herd, and then took
a parcel that they could not open for a damaged one. That was a real loss.

We then asked that most others had kept up for 5 s. On a merely busy cluster that still flapped 76 times, often
for under a second, and each time put 4,000 feeders on the next address. Moving a feeder loses frames and
keeping it only makes them late, so the rule is now lopsided: 5 s behind, unless the machine is cut off or known
to be slow, and then shut until it has kept up for 5 s. A node keeps 256 files spare, and only a missing or corrupt
file counts as damaged.

## Closing a port on a full link

With one connection a receiver and a machine held to 1 Mbit/s, one run lost 1,711 receptions. We expected a
reset of a connection that had been sent away, but those are read to their end. The node had shed its feeders
for being slow, so its link cleared, and 23 s into the fault it asked for feeders again. The 47 that came cut it off
within 0.1 s. It closed its port 0.4 s later, with their handshakes still in a queue of 1.5 s. They had opened their
own ends and written, and the kernel answered with resets.

Two things were wrong. The rewrite had kept the rest after a refusal, and dropped the one after shedding. And
0.4 s had always been a guess at a round trip.

| option | why not |
| --- | --- |
| Only rest for 30 s after being slow. | A longer fault meets the same closing port. |
| Always close for 2 s or more. | Another guess, and on a clear link it keeps every dialling feeder waiting. |
| **Rest, and close when the kernel lists no half-open connection to the port** | It needs a limit, 10 s, since a port scanner never finishes. |

A test holds a connection half open with `TCP_DEFER_ACCEPT`. It loses its ten frames on the old code, and none now. The
fault itself does not tell the versions apart: `local --seed 31015 all-apart choke-machine choke-link` lost nothing
with both changes, with the closing alone, or with neither, in one run each of about 2.7 million receptions.

An earlier run lost 181 in `choke-machine`, all written 1.65 s in, on connections that were sent away. Its record was
not kept. That fits a feeder's kernel [giving up a closed socket](stalled-ingest.md#a-reset-needs-a-clear-path), but is not proved:
`TCPAbortOnTimeout` stayed at 0 in the three runs above, and they lost nothing. Keeping those feeders is no cure, since
in its first seconds a choke looks like a cut.

## Size

The aim was fewer lines. Pulses, thaw pacing, resets and cursors went, and one tick now drives everything but
a handshake's timeout and the closing of a port. But hubs, the comparison of stations, compiled reads and
parcels came, and the folder grew from 1,400 lines to about 2,000.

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

## When every node is overloaded

A node with too much in memory used to refuse its feeders. On three 4-core machines with two connections, they went to the
next node, which then refused them too, five times in a minute, and 22,825 receptions were lost. A full node now only stops
reading. Its sockets hold what comes, and it reads them as after a freeze.

`status` also passed for four minutes while a node drained such a backlog, since its live entries were on time. It now fails until the backlog is in.

Putting live input first has a price that shows only with no core to spare. With 1,300 receivers and no cluster, the engine took:

| | seconds for 25 s of traffic |
| --- | --- |
| one connection | 1.88 |
| two | 2.16 |
| two, one of them 20 s late | 3.96 |

A prompt second copy finds its message open. A late one opens a message, and searches history only to be dropped. So a shard
that passes over a log because it is short of time has nearly twice the work, and stays short. That fits what the real machines
did with two connections: they never caught up after the third fault. Two cures are untried: drop a late copy in `grouping` by a
filter of judged keys, and let the pacer take an entry's live part without its old one.

## Held back for good

Once `status` waited for connections to part, it never passed again after some cuts. A node that is cut off hears no peers, so it holds
its log's time back. Only a later commit cleared that, and its feeders had all left, so it made none. It therefore never asked for
feeders, and both connections of every receiver stayed on the other node. The bug was older than the check that showed it. A quiet tick now clears it too.
