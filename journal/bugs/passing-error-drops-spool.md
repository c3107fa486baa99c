# A passing error made `skywatch feed` give up a sound spool

Cured. Found by an independent test of losses. A feeder could open no file for 3.5 s while it sent its spool, and 60,480 of 110,330 frames were never sent, even after a restart.

**Cause.** Any error of `open` or `read` gave an empty file. The spool took that for damage, and went on to the next file, which failed in the same way.
An Ack covers all earlier pieces, so one pass gave up every file.

**Cure.** Damage needs proof: a bad checksum, or a fault of that file (such as EIO) that has lasted 30 s. Until then nothing newer is sent, and other errors are waited out for as long as they last.
The same mistake was in five more places:

| place | now |
| --- | --- |
| A failed `stat` gave a size of 0, so the file was deleted unread. | The size comes from the open file. |
| An open file that could not be read at a start was set aside. | It is sealed under a number beyond any that it can hold, and read in its turn. |
| After a failed listing, numbers began again, and could overwrite or acknowledge files that were never seen. | It refuses to start, or for a fault of the disk writes nothing in that run. |
| The SQLite spool of earlier releases took every error for damage, and lost its write-ahead log when set aside. | It follows the same rule, and keeps the log. |
| Two files that were set aside in one second took one name. | Each takes a free name. |

The same test then lost nothing. We first meant to wait at the start for an unreadable open file. That would have lost what the decoder heard meanwhile.

**Cost.** Each file with a bad block holds the frames behind it up for 30 s. A file that the feeder may not read holds them up until that is mended, and the log says so.
A disk that fails every read for minutes still has one file set aside every 30 s.

Tests: those about a lack of files, reads that fail and a failed listing in tests/feed/test_spool.py.
