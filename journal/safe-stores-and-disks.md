# Defaults for backups, file systems and spools

A review listed defaults that only a caveat in the manual excused. [Exports](bugs/healed-cut-says-on-time.md) are told elsewhere.

## A backup in a store

It shows where volunteers live, to whoever runs the store. A new one is now encrypted, and needs `--key`.

| not chosen | why |
| --- | --- |
| Make a key in the cluster's folder | It would be lost with the cluster, and the backup with it. |
| Refuse to add to an earlier, plain backup | A nightly job would stop, which risks the data, and the sites are there already. |
| Encrypt a folder too | It is on the administrator's own disk, beside a cluster that has the same in clear, and a lost key loses all. [That stays open](bugs/secrets-spread.md). |

## The data's file system

The bundled storage server does not sync a new file's folder, which is safe on ext4 and XFS. Nothing checked for them.

| file system | now |
| --- | --- |
| NFS, SMB, FAT, NTFS, ext2 | A new data folder is refused. One with data starts with an alarm, since stopping it would make nothing safer. |
| in memory | an alarm |
| any other | an alarm, unless the server is one that syncs folders |

Refusing all but ext4 and XFS was not chosen. A container's overlay hides what is beneath it, which is usually one of them, and trials in memory are deliberate.

## The spool of `skywatch feed`

Its help said that no frame is lost. A power cut in an outage lost up to 8 s, since frames were saved every 5 s. They are now saved every second, so that is under 4 s, and the help names what can be lost.
With 2.6 kB/s on ext4, the process writes 0.58 GB a day of outage where it wrote 0.31, by `/proc/self/io` over two minutes of pieces. Saving every piece at once [wore out SD cards](live-first.md#the-relay).

A full spool still drops new frames. No limit would let it fill a volunteer's only disk, and 1,000 MB is over four days of such a feed.
