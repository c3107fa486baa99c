# Old and damaged disks

## The problem

A and B acknowledge writes that C misses. B comes back on an old copy of its disk. B and C are a
majority, elect a leader, and the writes are gone: JetStream lost 100 of 100 that way. To Raft, a
recent copy looks just like a crash.

## What can let a server in

| option | verdict |
| --- | --- |
| Join only when the other two have a leader | Safe, but a cluster that was killed all at once never starts. |
| Otherwise, start when all three are present | Not safe. C can win with B's vote even though A is there and refuses. A model of Raft in `test_admission.py` shows the loss. |
| Hold back the disk with the oldest time stamp | Needs clocks that agree, and something running beside the server to write the stamp. |
| Recognise a copy by its inode numbers and change times | It would let two of three servers restart alone after a plain crash. But it misses a snapshot of the volume, which is how disks are really rolled back. |
| Compare the Raft logs, group by group | Chosen. |

Each server reads the end of every Raft log from its files, and tells its peers. If two replicas of
a group are behind the third, they join one at a time, the second after the first has caught up.
Then every majority has a member with the furthest log.

That alone can deadlock. After a crash under load, each server may hold the only copy of some write
that was in flight, so each waits for another. We break the tie with one assumption: a server that
is further than *both* others in some group is no old copy, or else that group would have moved on
since. It is wrong only for a copy taken within a round trip of the crash. The rule passes 2,000
seeds of the model, with no loss and no deadlock. That assumption [has since gone](bugs/gate-votes-away-writes.md).

The price is availability. While one machine is down, a second that restarts must wait for it, or
for an administrator. We looked for evidence that would tell "B crashed" from "B was rolled back
past writes that only the dead machine holds", and the two survivors' disks can be the same in both.

We looked again, this time at what running processes know and disks do not:

| evidence | why it is not enough |
| --- | --- |
| The supervisor notes the size, inode and change time of every file as the server exits, and the gate opens if they are still the same. | The note comes too late. A process that killed a child and then cut its file short beat the parent's first look in 184 of 200 trials, and the short Raft log would then have voted. It also covers neither a reboot nor a restart of the service, which are the common cases. |
| The running survivor has been in every majority since the third went, so it holds everything. | True, but the third may be only frozen or cut off. It comes back without passing a gate, and it and an old disk are a majority. Shutting it out is a change of membership, with two servers left to make it. |

So the wait stayed, until [a proof was kept while the server still lives](carrying-the-proof.md). It is now only for a loss of power, or another disk.

The gate answers its peers on the server's own client port, and then execs the server. So it needs
no extra port or process, and a signal to the listed pid always hits the real thing.

## Damage

We damaged each of 14 kinds of file in a stopped replica in three ways (a flipped bit, cut in half,
removed), started it, asked it to lead, and compared all three replicas. The first version failed 6
of the 42 cases, and restarted needlessly in many more:

- **A bad snapshot** keeps that group from opening, and for the cluster's own group, the server from
  starting at all. Nothing running can mend that, so the gate checks the server's own checksum.
  That meant writing HighwayHash, in 40 lines.
- **A follower serves no reads** until 2 s after it has heard from a leader. The keeper took that
  silence for missing records, and mended healthy replicas up to seven times in a row. "No answer" and
  "not here" are now different results everywhere, which also stopped `last_hint()` from saying 0.

Now all 42 pass: 39 with no further restart, and the slowest in 27 s.

We first took a torn last record for damage. It is normal: JetStream syncs only its Raft log at
once, and replays it. After a loss of power all three servers would have called themselves damaged.

## The loss that we caused

To be mended at the gate, a damaged server needs the other two running. So we had it claim an empty
disk and go last, reasoning that only one disk is ever bad. A soak of random faults then lost 7 s of
acknowledged entries. One server was stale, one had an old disk, and the third, which alone held the
entries, *believed* that it was damaged: trimmed records linger in JetStream's files, with gaps
among them. It stood back, and the other two voted its entries away.

The gap check now ignores trimmed records. But the real mistake was letting a guess about damage
weaken a claim that safety rests on. A server now reports every Raft log that it can open, damaged
lane or not, and is mended later if the others are not yet up. The model had passed, because it had
no damage in it; the old-disk test on real servers now damages the one good replica too.

Three more soaks of five minutes, with 39 faults in all (two or three servers killed, old and empty
disks, trims throughout), then lost nothing and ended with identical replicas.

## Mending by restart

Mending in place would be nicer than a restart, but JetStream refuses to remove a replica when there
is no fourth server to take it. So the keeper restarts the server, and the gate moves the replica
aside once it has read another in full.

At first it asked for both others to be whole, since a new replica is copied from whichever leads,
gaps and all. So two damaged replicas waited for each other for ever. Now the gate hands the lane to
a whole replica, writers move no leader to a damaged one, and the two take turns by name. An
election during the copy can still spoil it, which costs another round and loses nothing. In five
runs with two damaged replicas under writes, each was replaced exactly once.

## A full disk

On a small tmpfs, the first failed write made the server switch JetStream off for good, while it
went on accepting clients. The keeper now restarts it when there is room. With one disk of three
full, the log's longest pause was 0.13 s. With all three full, the cluster was healthy 12 s after
space was freed, and nothing acknowledged was lost.

## A trim, and then a power cut

That has [a page of its own](power-cuts.md).

## A damaged leader

On two cores, the test of two damaged replicas once hung. One of them had been elected leader, and a follower could not catch up past its
corrupt block. But its mending waits until no follower is behind. The keeper now hands such a lane to a current replica.
