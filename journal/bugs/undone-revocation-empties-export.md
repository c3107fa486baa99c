# After a revocation was undone, the operator's exports of its past were empty

Found by an independent test of the operator's tools: 445 rows before, and 0 after, with status 200.

**Cause.** Two fixes disagreed. [One](export-by-todays-region.md) ended an id's past at its revocation. [A later one](reused-id-reads-predecessor.md) made an id one operator for good, so that a mistake can be undone.

**Fix.** The past ends only where the id came back with another region, which earlier releases allowed. It costs nothing.

**Test.** `test_a_revocation_that_is_undone_costs_only_the_time_between` in tests/live/gateway/test_past_regions.py.
