# After a folder was put back from a copy, `backup` kept the abandoned history

Found by an independent test of the administrator's tools, on 4c47b90.

**How it showed.** The stopped folder of `up` was copied, as a snapshot of its disk would be. The cluster ran on and was backed up. Then the copy was put back, fed other traffic, and backed up to the same folder, with exit code 0.
The cluster restored from that lacked 770 of 1,558 messages and the token made since, and had a token from the abandoned history.

**Cause.** `backup` checked only the cluster's id, and then skipped every entry whose number it held already.

**Fix.** It first compares the backup's last entry of each log, and its whole registry, with the cluster's. If one differs or lies beyond the cluster's end, it refuses and changes nothing:
that backup may be the only copy of the abandoned history. A log that has since been trimmed past that entry cannot be compared, but the catalogue and the alerts are never trimmed.

The first version fetched each entry of the registry by itself. An independent test measured 12.9 s for 1,003 entries, against 1.8 s with none, so a long
registry could have outlasted a trim in every round. It is now one read.

Archive files that an interrupted backup left are in no log, and are [compared with the catalogue](namesake-taken-for-segment.md).

**Test.** `test_the_backup_of_an_abandoned_history_is_not_added_to` in tests/history/archive/test_backing_up.py.
