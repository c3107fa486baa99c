# With ingest nodes behind in two data centres, the status was only `partial`

**Cured.** Found by one run of tests/faults/test_partitions.py, at 76ffe90f. Three data centres were cut from each other for 12 s. From 4 s after the repair the status was `partial` and not `delayed`,
while two of the three ingest nodes still had backlogs. Messages that only those two had heard came up to 16 s late, in 145 deliveries. None was lost.

**Cause.** Since c0f9ce8d, a cluster that survives two machines counted two that were behind as one failure, so that it was not `delayed` for as long as they were down. But `partial` covers only what one data centre heard.

**Cure.** 24ade7bd dropped that excuse once either node had a backlog, which left two silent ones. Dropping it altogether is safe, but delays every operator until the cluster heals.
Now the status [goes by place](../status-by-place.md): an operator is `delayed` while receivers near it fed only those two.

**Tests.** `test_two_silent_data_centres_delay_only_the_operator_that_fed_just_those` in tests/live/scoring/test_lacks.py, and the last in test_pacer.py.
