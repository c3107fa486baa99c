# nats-server had mended losses that Skywatch's version still had

Fixed where it was real. nats-server 2.15.4 mends three ways to lose data in a crash, and Skywatch refused every release but 2.15.1. We read those commits, and tried 2.15.1 for each.

| their commit | in 2.15.1 | here |
| --- | --- | --- |
| 2a2ab235f | A new block is synced, but not its folder. | Not real on ext4 or XFS. |
| 47b09a60e | Nor are new folders. | The same. |
| e9d039210, with c55852252 | A store's description and its checksum are written in turn, and never again. | **Real**, on any file system, and with no power cut. |

## Names that were never synced

POSIX lets a synced file's name be lost. We made three folders and up to ten files, synced only the files, and shut the file system down unflushed. Of ten tries each, none lost the newest file on ext4, on ext4 with `fast_commit` or with no
journal, or on XFS. Without the sync all forty did. Skywatch cannot sync a folder between the server's write and its answer, so there is no guard for other file systems, and the manual names these two.

We later cut the power by copying a mounted image, on Linux 7.3. Btrfs, ext3 and ext2 each lost the newest file in none of ten tries, and in three of three without the sync. So no file system that we can mount shows the loss. That kernel has no ZFS or F2FS.

## A description without its checksum

All three replicas write them at the same moment, when a lane is created or first moved. We made that state on all three, in lanes and in Raft groups, and restarted twice under writes. No record was lost, and we nearly stopped there.

But the checksum stays wrong for good, and our own gate reads a Raft group's lane from that file. So it no longer [finished that lane's purges](../power-cuts.md), and a later power cut just after a trim left the lane with no leader: two tries of two.

| option | outcome |
| --- | --- |
| Write the checksum at the gate | It would also seal a description that is really damaged. |
| Read the description unchecked | The same, and the server would still pass the lane over at each start. |
| **Set the description aside** | Kept. The server writes both afresh, from the cluster's own record. |

## Later releases

Debian 12 has 2.9.10, conda-forge has none, and the wheel ends at 2.15.1. **So we have not run 2.15.4.** Waiting for us to test each release keeps administrators from fixes, and taking any later one risks a gate that misreads its disk.
`skywatch use-nats` lets them run the checks, which therefore moved from the tests into the package.

What passes is copied into the machine's folder. A list of approved version numbers would also admit another build of that version, and one of checksums would fall back to the wheel whenever the system updated its package.
The trial includes changing over and back one machine at a time, which no test had done.

We tried the command with 2.15.1 under another version number, which passes, and with a copy whose checksum file has another name, which fails.

Tests: `test_nor_if_the_servers_once_died_between_a_description_and_its_checksum` in tests/storage/log/test_faults.py, and tests/storage/log/test_trial.py.
