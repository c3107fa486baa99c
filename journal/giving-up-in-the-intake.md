# Where the intake gives something up

Several losses had one cause: a door was closed, a process ended or a copy was dropped before anything had shown that to be safe.
So we listed every such place in `skywatch_feed` and `live/ingest`, with the proof that it needs. A link marks one that lacked it.

| place | proof |
| --- | --- |
| The feeder drops a piece. | An Ack, which follows the commit of its parcel. |
| It passes over part of its spool, or removes a file. | A bad checksum, or [a fault of that file for 30 s](bugs/passing-error-drops-spool.md). |
| It numbers a new file. | [A listing of the folder](bugs/passing-error-drops-spool.md). |
| A node drops a second copy. | A receipt, which follows the other node's commit. |
| It keeps a copy in memory alone. | [Under a second since it arrived](bugs/waiting-copy-lost.md). |
| It deletes a held file. | Its log's last entry no longer names that parcel. |
| It gives a held parcel up. | [Both files](bugs/acked-but-unrecorded.md) are missing, fail their checksums, or cannot be read for 30 s. A relay then gets no Ack. |
| It stops reading. | [Its disk is half taken](bugs/full-ingest-stops-reading.md), or refuses. |
| It refuses a UUID. | [A majority](bugs/unknown-uuid-refused-unproved.md) does not know it, and [the connection is newer](bugs/revocation-drops-unread.md) than its withdrawal. |
| It drops a hub's strangers. | It [is in touch with a majority](bugs/unknown-uuid-refused-unproved.md). |
| It closes a connection with no name. | It has read all that came, however late it was itself. |
| It closes a port. | No handshake is under way, and [the kernel's queue is empty](bugs/stop-kills-draining-ingest.md), or 10 s have passed. |
| It sends a plain connection on while it is behind. | [A node that is well hears the same receiver](bugs/sent-on-feeder-loses.md). |
| It resets a plain connection: a fifth, a deaf twin, a revoked one, or at the end of a stop. | It has first taken all that the socket holds. |
| It ends, on SIGTERM or [an error](bugs/healed-pause-loses.md). | Its sockets are read, and its log or disk has all of it. Only SIGTERM sets a limit on that. |
| It says that it is drained. | No connection is open, and its log has every parcel. |

These still have none:

- A node that is cut off without data centres, or has refused feeders for two minutes, [sends only connections on](bugs/sent-on-feeder-loses.md).
- What waits for a majority to say whose it is [is lost in a stop](bugs/unknown-uuid-refused-unproved.md).
- A full spool drops new frames, and unplaced frames beyond the limits on floods are dropped. Both are documented.
