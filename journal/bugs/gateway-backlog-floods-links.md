# Gateways that were far behind downloaded their backlog many times over

Found by [the project's own runs at `world`](../world-runs.md).

**How it showed.** After a cut of ten minutes, eight gateways read 1.1 GB/s from far replicas, while their streams hardly moved.

**Cause.** Each page of a backlog began a new read of the log. That seeks by downloading entries, fetches ahead, and dropped what it had fetched once the page was full.

**Fix.** A read is kept for 10 s, for the page that follows. On simulated storage, 600 ticks in 150 pages cost 2,304 records before, and under 660 now.

**Cost.** A kept read holds up to 1 MiB for each lane.

**Not shown.** No cluster of that size has run it. Each gateway still downloads the backlog once, with no limit on its rate, and again for clients that are over 256 ticks apart.

**Test.** `test_a_long_backlog_is_downloaded_once_and_an_abandoned_one_is_let_go` in tests/live/gateway/test_rounds.py.
