# `rescore` read the past with today's facts

**Cured.** Found by an independent test of upkeep. It put each receiver at its first site, which changed 2,620 of 8,936 clean verdicts. It ignored probation, which gave a new incident. And it dropped each reception's lag, which left hundreds of an outage's messages unpaired.

**Cause.** It rebuilt its input as `export` does, for a file that `score` can read, and ran intake over it again.

**Cure.** It [takes the logged rows in the cluster's own ticks](../rescoring.md). That also ends two faults that were only suspected: it judged what a revoked feeder had sent, and it took no account of rows that a lost machine still held.

**Test.** tests/cluster/test_rescore.py.
