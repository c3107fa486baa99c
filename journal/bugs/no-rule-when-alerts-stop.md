# With both dispatchers hung, no Prometheus rule fired

Found by an independent test of the operator's tools, and the twin of [a shard that stops](no-alert-when-shard-stops.md). Over 1,000 suspect verdicts were made and no alert sent, and nothing fired in 100 s.

**Cause.** Only verdicts' lag was measured. `status` knew, but its rule is a warning after five minutes.

**Fix.** Each gateway reports `skywatch_alerts_stalled`, which has a critical rule.

**Tests.** In tests/cluster/test_monitoring.py: the rule on made-up series, and on a cluster that loses its majority.
