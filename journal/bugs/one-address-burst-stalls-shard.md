# One burst of positions for one address stopped its shard for good

Found by an independent test of the stated limits. Sixteen feeds each sent 3,900 different positions of one address, which each may. No aircraft of the shard had a verdict in the next 400 s, while two scorers deposed each other in the same tick.
In `score`, 600 aircraft on one address took a core's whole time.

**Cause.** Each copy searched its aircraft's whole list of open messages, and each verdict sorted and scanned that list again. Each new message also decoded every page of history whose box held it, and each late one read all of them.

**Fix.** No step now looks at more than a fixed number of an aircraft's messages. See [bounding the work on one address](../bounding-one-address.md). That a busy writer passed for a dead one was a second bug, of the scorers.

**Test.** tests/core/engine/test_bounded_work.py counts the rows that are read.
