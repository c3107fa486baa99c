# A spool that survives its disk

The spool was one SQLite file. Volunteers keep it on SD cards, which [fill](bugs/full-disk-stops-feeder.md) and
[go bad](bugs/damaged-spool-stops-feeder.md), and either stopped the feeder for good. We weighed these, and built only the last.

| option | why not |
| --- | --- |
| Catch SQLite's errors, and start a new file | One bad page near the root loses the whole spool. A flipped bit in a row goes unseen. On a full disk nothing can be deleted. |
| One file that is only appended to | A spool that never quite empties never gives room back. |
| A ring in one file | It must be rebuilt when `--spool-mb` changes. |
| **Files of about 1 MB, of checksummed pieces** | A format of our own, and 42 bytes a piece. |

Each piece begins with bytes that can be searched for, so damage costs the pieces that it touches. A file is deleted when all of it is
recorded, which needs no room. A piece with no data says how far the cluster has got. If that is lost, up to one file is sent again,
and the cluster merges it. A start reads only the newest file.

The file that `--spool` names is the newest, so a text file given by mistake is still refused. A binary one cannot be told from a
wrecked spool, and is renamed, never deleted.

An SQLite spool is renamed and sent from where it lies. Converting it would need its size again, and the volunteer who most needs
this release has a full disk. The reader steps over bad pages by asking for ever higher numbers.

## What the forwarder does about each fault, in 0.6

With a feed of 2.6 kB/s it takes 2 MB installed and 29 MB of memory (as of commit 2277befc). It writes nothing to the disk
while the cluster answers, and at a rate of 0.58 GB a day while it does not.

| fault | what it does |
| --- | --- |
| The disk is full, or refuses writes. | It logs an error, keeps 16 MB more in memory, and then drops new frames until the cluster answers. |
| A file of the spool cannot be read just now, as for want of memory or file handles. | It logs an error, goes on spooling, and sends nothing newer until it can. |
| Part of the spool fails its checksum, or the disk fails to give it for 30 s. | It logs an error, and sends all but the frames in that part. A file that could not be read is kept as `*.damaged-TIME`, which you may delete. |
| The wall clock steps. | Nothing: frames are aged by uptime. Across a reboot only the wall clock can tell, so those frames are judged, but their times are not evidence. |
