# `rescore` reads the past with today's facts

**Open.** Found by an independent test of upkeep. It puts each receiver at its first site, which changed 2,620 of 8,936 clean verdicts. It ignores probation, which gave a new incident. And it drops each reception's lag, which left hundreds of an outage's messages unpaired.

**Cause.** It rebuilds its input as `export` does, and not from the logged rows and the registry of that time.

It has no test yet.
