# One flipped bit in a gateway's index changed its alerts

Found by independent tests of the clients, and of storage (as `damaged-index-wrong-alert`). Alerts came with another aircraft or
incident, and `status` passed. SQLite has no checksums, and only the last step was checked against the log.

| option | outcome |
| --- | --- |
| Build it again at each start | Grows without bound, and keeps `status` from passing. |
| A digest at an orderly stop | The same, after every crash. |
| A checksum on each page | The best, but Python's `sqlite3` cannot add one. |
| A checksum on each alert | Misses a damaged key, which hides rows. |
| **A checksum on every row, their sum, and SQLite's own check** | Kept. All are checked at the start, and each row again when it is read. |

A resumed stream also checks that `seq` has no gap. The file is opened with no shared memory, where a bad sector would be a signal.
Any failure deletes the file, which is filled again from the log. The first start after an upgrade does that too.

For 100,000 incidents, in processor time on one busy machine and one run each, filling took 18.6 s before and after, the file grew from
239 to 243 MB, and the check at the start takes 3.4 s.

Damage to a key *while the gateway ran* could still hide a row from a search, since a row that is not found is not checked. A check every few minutes would only have shortened that.
So the tables that are searched are kept twice, and each search must find the same in both. For 20,000 incidents, in two runs each, the file grew from 50 to 61 MiB, and filling from 4.7 to 6.3 s of processor time.

Tests: `tests/live/gateway/test_damage.py`, with 600 flipped bits, and the file and its write-ahead log each emptied, filled with ones and unreadable.
