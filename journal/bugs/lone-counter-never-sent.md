# No message of an area's only counter has `time_basis: sent`

**Open.** Found by an independent check of clients' records. That was 11% of one network's verdicts.

**Cause.** Only two or more coupled counters get zeros.

It has no test yet.
