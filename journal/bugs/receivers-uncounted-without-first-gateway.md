# With the first gateway down, no receivers were counted

Found by an independent test with a real Prometheus.

**Cause.** Only the layout's first gateway counted, alive or not.

**Cure.** All do, and the rule takes the largest count. Choosing the first that lives would need agreement on who lives. Each gateway now asks the ingest nodes every 30 s.

**Tests.** Both tests of the rules in `tests/cluster/test_monitoring.py`.
