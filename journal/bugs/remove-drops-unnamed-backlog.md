# `machines remove` dropped the backlog of a machine that was stopped last

Found by an independent test of the administrator's commands, in two runs of two.

**How it showed.** Four machines were stopped in turn, and the last took plain Beast for 15 s more. The others were started with `--trust-disk`, and it was removed. The command
exited 0, saying that its logs named no backlog, and all 4,454 receptions were lost.

**Cause.** [The first fix](remove-drops-backlog.md) believed the log's last entry. But a node holds files mostly when it cannot write its log.

**Fix.** A node goes on taking feeders without a log only while its peers are down; one that is cut off sends them away. Those peers can come back without it only by `--trust-disk`.
So `status` now shows which storage nodes were let in that way, and while any was, the removal of a silent machine needs `--lose-backlog`.

| other options | why not |
| --- | --- |
| Refuse every dead machine. | A crash leaves no "nothing held" entry, so the documented removal of a dead machine would always need the flag. |
| Look for an outage after its log's last entry. | An idle node writes no entries, and the shards' ticks are trimmed after an hour. |

That left out a machine that was cut off. [The cure for that](cut-off-machine-removed-unasked.md) replaced this fix and its test, and took the first of these options.
