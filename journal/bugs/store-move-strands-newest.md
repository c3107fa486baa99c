# `object-store` took a new address that lacked the newest segment

Found by an independent test of the object store.

**How it showed.** The move exited 0. Then every archiver lacked segment 4 of 4, and `export` failed.

**Cause.** The check went as far as the catalogue says that segments are archived, which never includes the newest. Archivers drop their copies by their own reports, which do.

**Fix.** The check listens to those reports, and takes every listed segment if it hears none. Requiring every listed one always would have refused the move that frees full disks.

**Cost.** A move or `--remove` takes 4 s longer.

**Test.** `test_a_move_is_refused_if_the_new_store_lacks_only_the_newest_segment` in tests/history/archive/test_object_store.py.
