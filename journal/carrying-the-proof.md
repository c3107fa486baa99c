# A restart that can prove its disk is a pause

## The problem

[The gate](old-and-damaged-disks.md) treated every start as a possible old disk, so with one server of three down, any restart of another stopped all verdicts until the first returned.
An independent test under pressure showed how often that is: a killed process, an orderly restart, or five seconds of a full disk. On six machines, one such pair stopped verdicts for 234 s.

## The idea

Raft is safe against a pause of any length. A server that comes back with every byte that it had, and with the same groups withheld, has only been paused.
So it needs no comparison with anybody. It reports itself as *in* from the moment that it listens, and the other gates count it as they count a frozen server.
The rule of admission needed no new case for it, and an earlier release reads the report as it stands.

What has to be shown is "every byte that it had". A disk cannot show that of itself, so the proof is kept where a copy of the disk cannot have it.

| where | when | how it is used up |
| --- | --- | --- |
| a file in `/dev/shm`, named after the server | The supervisor looks at the folder twice a second, and at once when the server dies. | Each start replaces it. |
| the other servers' memory | An orderly stop leaves a digest there, and the proof itself on the disk. | Each start signs over it before it may vote. |

A look reads only the headers that are new since the last. It finds the end of each Raft log, when its files and its lane's last changed, and the inode and change time of `server.pid`, which each start writes.
`proof.py` has the three rules by which one look must follow another. At the start, the gate also checks by the seals that each log can be read as far as the looks saw it.
A look at 23 idle groups and their lanes takes 3.4 ms of processor time on a busy host, which is 0.7% of a core for each server.
The Raft logs alone took 1.2 ms, and 2.4 ms with `pathlib`. In 26 kills and stops under heavy writes and trims, no group was withheld without cause.

The peers' memory is their list of recent connections (`CONNZ`). A gate names the connections by which it asks for reports, so no report can be used without signing.

## Why it is safe

| attack | what stops it |
| --- | --- |
| The folder is swapped for a copy while the process is down. | No program can give a file an inode and a change time of its choice, so the copy's `server.pid` differs, however recent it is. |
| The copy is written over the folder in place. | The same file's change time differs. |
| The folder is put aside, a copy runs, and the first is put back. | The copy's start replaced the proof, which is named after the server and not the folder. |
| A volume snapshot is rolled back. That keeps every inode and time. | ext4 and XFS must be unmounted for it, and each mounting has a new entry in `/sys/fs`. Elsewhere the folder must have been watched throughout, and its logs would be shorter than they were seen. |
| A snapshot from an orderly stop is rolled back after the server has run again. | The start between signed at least one holder, and all holders must have the digest as their latest signature. |
| The folder is copied to another host and runs there. Then the first host is started again. | A folder that lay unwatched must ask half of the other servers for a later start, and one of them was signed. They may forget, so such a proof also ends after ten minutes. |
| Real loss of power. | Memory is gone, and nothing was left with the peers. The start passes the gate as before. |
| A log is cut short in the instant after the kill, before the supervisor looks. | It must reach what was seen while the server lived, and must not end amid an entry. |
| A Raft log is damaged. | That group alone is withheld. |
| A lane's own files are damaged, or have changed since the server died. | The same. We first left those out, which [lost saved alerts](bugs/damaged-lane-keeps-proof.md). |
| An old disk is let in, and crashes before it has caught up. | It has a proof, and that is right. The others counted it as in and behind, and go on doing so. |
| A rolling upgrade from d751e578. | An old release leaves no proof, and its start rewrites `server.pid`, which ends any. It would not sign, so nothing is left with peers until the upgrade is finished. |

**What is assumed.** Nobody cuts a Raft log back in place, at the boundary of an entry, by no more than the last half second, and before the next look.
That is like editing the files of a running server, which no gate ever saw. With `serve` killed too, the window for it is 2 s. On ZFS or btrfs, a rollback under a mounted folder within those same bounds would pass too.
A virtual machine that is resumed from a snapshot with its memory passes no gate, as before. `--trust-disk` signs only at the servers that answer.
A holder whose host refuses a connection [has ended](bugs/stopped-in-turn-waits.md).

## Options

| option | verdict |
| --- | --- |
| Note the files' sizes and times once, as the server exits | Tried earlier: a process that killed the server and cut a file beat the note in 184 of 200 trials. The looks during its life close that. |
| Hold the folder open, so that it cannot be unmounted | It would refuse an administrator's `umount` of a dead server's disk. |
| The mount's id from `statx` | It changes with each start under systemd's `ProtectSystem`, which makes a new namespace. The entry in `/sys/fs` belongs to the file system itself. |
| Keep the proof on the disk, with the boot's id | A folder that is put aside and put back has its old proof with it. |
| Record what the server still owes at admission, and prove it only once that is paid | Our first design. It needed the debts in every report, and a proven server still had to wait for a silent one that might be in debt. Counting it as in made both needless. |
| Leave the proof with the peers' keepers or supervisors | Every start would then wait for those, to take the proof back. The servers are asked anyway. |
| Have the two survivors shut the third out, and note that | It would cover a loss of power too, as every majority then has the survivor. But if that survivor died as the third returned, the two that are left could not go on, which today they can. Not built. |

## A full disk

The keeper now restarts a server as soon as a write has failed. It then waits at the gate, where it needs no room and tells what it holds.
If it kept its place while it could not catch up, it would keep out a server that has no proof. So when one waits and all answer, it gives its place up, goes last, and takes it again afterwards.

**No reserve is given up to storage.** Room that is released can be taken by the program that filled the disk, as [ingest found](bugs/reserve-leaks-away.md), and nats-server cannot be made to write inside a file of ours.
At peak, 256 MB would last about a minute. Instead nothing on the way to a start needs the disk: the proof, the server's configuration and the keeper's wish for a restart are all in memory.
The keeper also does those jobs before the registry has opened, since that takes a majority.

## What the simulation found

`tests/storage/log/machines.py` runs the real gate, proof and guest book around a hostile model of Raft. It found these before any real server did.

| fault | kind | cure |
| --- | --- | --- |
| A volume that was mounted again within 2 s passed as watched. | loss, in the new code | A known change of mount ends a proof. |
| A survey waited 3 s for a silent server, while another came back on an old disk. Two old disks of five then joined together. | loss, in 1 of 10,000 runs | After such a wait, those that answered are asked again. |
| Two running servers each held back a group in which they were the furthest, since freeing was all or nothing. | waits for good, in 6 of 600 runs on six machines | One that is awaited frees what it can. |
| An empty replica was in, and kept out the only one that could have elected a leader with the furthest. | waits for good, in 1 to 3 of 100 | After 15 s its keeper restarts it with no proof, so that it goes last. That [now holds for any replica](membership-by-voters.md). |
| Two empty disks, of which one had begun to fill. | waits for good | They join only to vote, as amid a move. |

The last three were in the released rule too, by our reading; they were not run on it.

## Five replicas

A server with no proof joins if the silent members, itself, and one more that is still outside could not have been a majority. So it gets in with one other down, but not with two.
Two that lost power together wait for a third that is down, because both may be old disks. Counting only one as suspect loses a write in the model.

## Tests

`test_witness.py` has 19 fates of a folder, and plants a bug in each of 11 rules. `test_pairs.py` plants seven more in the gate and the guest book, and each loses a write.
`test_proof.py` has real servers, with a real snapshot, a real power cut and a full disk. `tests/cluster/test_second_failure.py` has the supervisors.
