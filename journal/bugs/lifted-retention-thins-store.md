# A retention that was lifted during a store's outage still thinned a segment

Found by reading, in an independent test of the operator's tools, and shown in simulation.

**Cause.** An archiver decided that a segment had expired, and then waited for the store for as long as that took.

**Fix.** It decides again at each try, as it already did for its own disk.

Test: `test_a_retention_that_is_lifted_while_the_store_is_down_thins_nothing` in tests/history/archive/test_object_store.py.
