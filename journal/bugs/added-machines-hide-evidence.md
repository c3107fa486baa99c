# Older gateways could not read segments that had moved to added machines

Found by an independent test of what is kept, in two runs of two.

**How it showed.** After three machines were added to three, the older gateways answered 503 for an old incident's evidence, for good.

**Cause.** A reader of the archive took its archivers from the layout that its process started on. Gateways had ceased to restart when a machine came.

**Fix.** `Sources.of_cluster` looks at the registry's layout at each read. That covers evidence, replays and second looks alike.

**Test.** `test_a_reader_that_started_before_machines_were_added_finds_what_moved_to_them` in tests/history/archive/test_spreading.py.
