# Power cuts

## The problem

Killing a process leaves the page cache behind, so it shows nothing about syncs. On three real
machines, a power cut 18 s after a trim left one lane with no records on two of them, and with no
leader for good. All replicas do the same thing at the same moment, so having three is no help.

## The first cure was for another bug

We read JetStream's source, and found that a purge which keeps under half of a file writes the rest
to a new one and renames it, with no sync. That fitted, so purges stopped 5 MiB short of the trim. A
test that emptied every rewritten file passed, and so did five real cuts. One worry was left: Raft's
own log is compacted by the same code.

To settle that, we traced the server that we ship, under writes, snapshots and trims. **It syncs
every rewrite.** The source that we had read was from before 2.15.0, and 2.15.1's
was not to hand, so what follows rests on the trace and on experiments. The test had made a state that
our server never leaves, and the five cuts were luck.

| file | 2.15.1, from `strace` | after a cut |
| --- | --- | --- |
| Raft log, an append | synced before the answer | whole |
| Raft log or lane, a rewritten block | `O_SYNC`, rename, sync of the folder | whole |
| snapshot, term and vote, peers, metadata | the same | whole |
| the cluster group's commit index | written in place, and synced | whole |
| `index.db` | never synced when written | empty or stale; it has a checksum, and is rebuilt |
| a lane's records | synced only before a snapshot | cut back to the snapshot, and replayed from the Raft log |
| blocks that a purge or a snapshot drops | deleted at once | gone |

Version 2.15.0 does rewrite without a sync (21 times in the same trace). For a Raft log we can do
nothing about that, so a 2.15.0 on PATH is now passed over for the bundled server.

## The real cause

It is the last two rows together. A purge deletes a lane's old blocks, which were synced, and keeps
the newest, which may never have been. After a cut the replica has no records at all, while its
snapshot says that it had some. So it takes itself for a replica that is being copied, will not
lead, and waits for a leader to copy from. Nothing is lost, since the Raft log holds every record
that is still wanted. But if all three wait, the lane never works again.

The margin made that rarer, but a snapshot comes only after 8 MiB, counted after compression.

| option | verdict |
| --- | --- |
| A wider margin | No number of bytes is enough if records compress well. |
| Purge only up to every replica's last snapshot | Not built. A replica that is down cannot be asked, and replays the purge later. |
| Make the lanes' folders synchronous (`chattr +S`) | Not built. It adds a sync to every write, and some file systems lack it. |
| Finish the purge at the gate | Chosen. |

If a replica has no records and its Raft log holds a purge, the gate writes the 30-byte tombstone
that a purge of everything leaves. The server then replays its log. That needs no other machine,
covers a second cut during recovery, and revives a disk that is already in this state. The price is
that we now write one of JetStream's files, and not only read them. The margin is gone.

## Real cuts on one machine

`python -m tests.storage.log.power` gives each server an ext4 file system on a loop device, and shuts it down
without writing anything back. It cuts one, two or three servers, a third of the time twice in a
row, under writes that bring a snapshot about every second, with trims close behind.

| | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| with the margin | **no leader for good at the 37th cut** | 25 cuts passed | |
| with the gate finishing purges | 40 cuts passed; 70 purges finished | 25 cuts passed | 50 cuts passed; 68 finished |

Sixty cuts in a row passed on the broken code, which is how little our five had shown. The test in
`test_faults.py` makes the state on purpose. It too passed without the cure at first, because we had
left `index.db` whole, and the server took its last sequence from there.

On three real machines at peak, six cuts of all three, one with a disk emptied too, lost nothing that
had been recorded, of 108 million receptions. The gate finished at least one purge. The cuts were
only 64 to 88 s apart, and after the last four, verdicts were late for more than the 20 s allowed.

## Two more that this found

**A replica stuck in recovery.** One that starts with a copy to finish, and finds no leader for 5 s,
drains its queue, and with it the note that ends recovery. It then votes and stores, but serves no
reads and takes no snapshots: its Raft log had 60 blocks after a minute, beside 3 on the others. We
had met this before, and made such a replica lead, which brings back only the reads. Now the keeper
restarts its server. Our first version timed the silence from the first look, and restarted two
healthy servers at peak, as the keeper was busy with other lanes and had not looked again. It now
counts looks.

**A damaged Raft log.** The server drops everything after a bad checksum, but the gate counted up to
the last entry. So the damaged replica claimed to be whole, joined together with a stale one, and
the two voted acknowledged records away. The gate now checks each entry as the server will. That
needs HighwayHash at speed (1.4 GB/s, compiled), and loading Numba adds 0.5 s to a start, or 1.1 to
2 s on a busy machine. We found no way round: no maintained wheel has the hash, and our own CRC is
inside the server's compression.

## Our own files

`write_private` syncs the file and its folder, and the archive's segments go through it. The gate's
notes and its moves to `set-aside` are not synced, and need not be: a lost note is found again by
the next scrub, and a replica left half moved has no say. Three copies of whole folders, of a model
and of a backup, were not synced before something counted on them. They are now.

## Starting again

The last server to reach the gate used to read the others' reports and leave at once, before they
had read its own. They then waited for its server to start, so the three started after 3.3, 5.1 and
6.1 s. A server now stays 0.3 s for those that are still at the gate. The gate also reads 16 MB of
each lane instead of 64, which saved a second at peak; the keeper checks the rest anyway.
