# One bad bit in a backup's thinned segment was never mended

Found by an independent test of the administrator's tools.

**How it showed.** A backup was begun after the retention had thinned some segments, and a bit of one flipped. Every later `backup` failed, and so did `restore`, though the cluster had the very same file.

**Cause.** A damaged segment could be replaced only by a whole one, so that the retention never deletes from a backup.

**Fix.** If no whole copy is left, the backup's own manifest is kept, and only the files that fail it are fetched. Taking the cluster's thinned copy whenever the backup's says `thinned` was rejected: a backup puts
back entries that it held, so its copy may have more than the cluster's.

**Limits.** A new folder is still needed if the damage is in a file that the cluster no longer has, or in the manifest, without which nothing shows what the copy had. In a store, so it is if such a file is missing or cut short.

**Test.** `test_a_thinned_segment_is_mended_and_keeps_what_was_put_back` in tests/history/archive/test_backing_up.py.
