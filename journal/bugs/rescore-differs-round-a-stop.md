# `rescore` by the same release changes over 1% of verdicts near a start or a stop

**Open.** Found by the check of [rescoring](../rescoring.md). It changed 0.9 to 2.0% of verdicts in a new cluster's first minute, and 4.0% round a stop of the whole cluster, which is untraced. No incident changed. No test shows it yet.

It can also fail tests/cluster/test_rescore.py, which did once in 15 runs, with 69 changes of 6,484 where 64 pass. One aircraft that three receivers hear is `clean` by its fingerprint for a time that differs from run to run, and between the cluster and `rescore`.
The likely cause is that the cluster's learner publishes its cells by the wall clock. Untried: letting the offline one publish at the ticks at which the stored model's cells changed.
