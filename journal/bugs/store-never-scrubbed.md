# Nothing read a durable store's only copy again

Found by a review of the limits that the manual admitted, and shown in simulation.

**Cause.** The machines scrub their own folders. The store's copy was read only until they dropped theirs, so later damage showed when somebody needed the segment, perhaps after the last good backup had gone.

**Fix.** The first archiver in line reads one segment every 20 s, round and round, and remembers its place. It mends damage from any machine's copy. With none, `status` has an alarm until the segment is sound again, also across restarts.

At first a round went forwards. Above a million receptions a second, segments come faster than that, and so they do beside a slow store: an independent test at 1.5 s a request had no alarm after 420 s. It now goes from the newest back.

**Cost.** Up to 4,320 segments are read from the store each day. A round takes up to two thirds of the archive's age, and longer at such rates. A scrub finds the loss of an only copy, but cannot undo it.

**Test.** `test_what_a_durable_store_loses_later_is_found_and_what_another_loses_is_mended` and the one before it, in tests/history/archive/test_object_store.py.
