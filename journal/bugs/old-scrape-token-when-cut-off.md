# `tokens scrape` passed while a cut-off machine took the old token

Suspected by an independent test of access.

**Cause.** The command saved the change, and waited for no machine.

**Cure.** It waits until every machine has it, and otherwise fails and names those that do not. A lease, as on operators' tokens, was rejected: monitoring would go blind just when the majority is lost.

**Tests.** Both cluster tests in `tests/cluster/test_monitoring.py`.
