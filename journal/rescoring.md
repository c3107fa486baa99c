# `rescore` takes the cluster's own ticks

**Problem.** By the same release it [changed up to 29% of verdicts](bugs/rescore-reads-the-past-wrongly.md), and incidents too. It rebuilt a recording as `export` does, and that form has no room for a receiver's row, a lag, a flag or a connection.

**Decision.** It follows the first shard's log, as `replay` does (`offline/past_input.py`). Each tick says which entries of each reception log it took, which log it was waiting for, and which model it used. Those entries go to the engine as they are, for every aircraft. A logged row names the site that its receiver had then, and the tick's model says who was on probation. Ticks long after the period are taken only where one of its messages was judged late.

| option | why not |
| --- | --- |
| Give the recording more columns. | Intake would still run twice, on rows that it has already thinned, and a log that was passed over would come on time. |
| Take probation from the registry's log. | Early releases saved no times there, and a restore sums it up in one entry. |
| Judge with the stored model of each tick, and learn nothing. | The same release would then change nothing at all, but a release's changes to learning would never show. Many fixes to detection are there. |
| Judge while reading. | Reading is asynchronous and judging is not. A temporary file between them needs no thread, and takes about the room that the recording did. |

Only the chosen one was built.

**The check.** tests/cluster/test_rescore.py runs a cluster in which 12 of 40 sites are corrected and 16 receivers join. Half of each happens under traffic, and half of the newcomers stay on probation. One or two ingest nodes or scorers are then frozen for 8 to 15 s. In eight fresh seeds no incident changed, and 0 to 18 of about 6,500 verdicts did.

The three scripts that first showed the bugs now give 11 changes in 8,930 clean verdicts for corrected sites, where they gave 2,620; 20 in 11,729 for probation, where they gave 2,768; and no unpaired message after an outage, where they gave 485 to 972.

**What is left.** We first compared from the cluster's very first second, and 0.9% and 2.0% of verdicts changed in two runs, with no incident. Nearly all were between `clean` and `insufficient_coverage`, in aircraft that few receivers heard while their clocks were being learned. The cluster's calibrator goes by the wall clock and the offline one by the ticks, so they cannot agree exactly. The check therefore begins after 45 s.
A stop of the whole cluster for about a minute, with feeders that kept their frames, leaves 4.0% changed in both directions, and no incident. The likely cause is that the cluster judges such a backlog faster than its calibrator publishes, but that was not traced.
Other shards may have taken the same entries a tick sooner or later, and a fault in the first shard alone is applied to all aircraft. The check has one shard.

**Cost.** A new release's intake is not tried, since the logs hold its output. `score` on an export still does that. A period in which the cluster was stopped has only what its feeders sent afterwards, as before.
