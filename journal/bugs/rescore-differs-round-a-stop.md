# `rescore` by the same release changes over 1% of verdicts near a start or a stop

**Open.** Found by the check of [rescoring](../rescoring.md). It changed 0.9 to 2.0% of verdicts in a new cluster's first minute, and 4.0% round a stop of the whole cluster, which is untraced. No incident changed. No test shows it yet.
