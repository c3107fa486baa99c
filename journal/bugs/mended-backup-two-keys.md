# A mended backup was sealed to two keys, and neither opened it

Found by an independent test of [mending backups](store-backup-never-mends.md), which caused it. It was never released.

**How it showed.** The block with the backup's public key was damaged. After the next `webhooks add`, `backup` made a new key, and `restore` refused both.

**Cause.** No record of a key was taken to mean that nothing had been sealed.

**Fix.** A backup takes a key only if that opens all that it has sealed. Otherwise it asks for `--key`.

**Test.** `test_a_backup_that_lost_the_record_of_its_key_takes_no_other` in tests/history/archive/test_backup_places.py.
