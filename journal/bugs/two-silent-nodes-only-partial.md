# With ingest nodes behind in two data centres, the status can be only `partial`

**Open** while both are silent. Found by one run of tests/faults/test_partitions.py, at 76ffe90f. Three data centres were cut from each other for 12 s. From 4 s after the repair the status was `partial` and not `delayed`,
while two of the three ingest nodes still had backlogs. Messages that only those two had heard came up to 16 s late, in 145 deliveries. None was lost.

**Cause.** Since c0f9ce8d, a cluster that survives two machines counts two that are behind as one failure, so that it is not `delayed` for as long as they are down. But `partial` is promised to cover only what one data centre heard.

**Cure, in part.** That no longer applies once either has a backlog to record, as it did for most of that span. We have not seen that on real processes, since the test seldom meets the case.

**What is left.** Two nodes that have yet to come back look like two that have failed. So that test can still fail, if two return later than the third.
Saying `delayed` then is safe, but a cluster that has lost two machines would say it, and call routes unknown, until it heals. The other way is to promise that `partial` covers any two machines. We did neither.

Tests: the last two in tests/live/scoring/test_pacer.py, of which one is expected to fail.
