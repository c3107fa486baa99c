# No critical alert fired when both scorers of a shard hung

Found by an independent test with a real Prometheus.

**Cause.** Only scorers reported their lag, and a comparison with a missing series is empty.

**Cure.** Gateways report the slowest shard's lag too. `absent` alone would not do, since other shards' scorers keep the series alive. `SkywatchUnmeasured` fires when a whole role is missing.

**Test.** `test_a_rule_fires_alone_on_made_up_series`, and the real scrape beside it.
