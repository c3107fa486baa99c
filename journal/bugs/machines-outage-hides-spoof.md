# A spoof that came and went while two machines were down was never alerted

Cured. Found by an independent test of the fix for [storage outages](outage-hides-spoof.md). Two machines were down for 95 s, and the third held all that the receivers sent.
Six aircraft were spoofed for 30 s, each heard by 14 calibrated receivers. In both of two runs, those 5, 10, 30 and 60 km out were never alerted, and 2,373 or 3,746 messages were late.

**Cause.** A node that holds nothing of an outage is up to date as soon as it is over, whether it restarted, [was idle](idle-node-ends-order.md) or [has no ports](portless-nodes-end-order.md).
The survivor took that to mean that shards had gone on without it, and put live traffic first. Shards also passed its log over, 1.5 s after the other had reached the present.

**Fix.** Being up to date after an outage no longer outvotes a log that is going through it.

- Nodes report how long they have run and kept up. One leaves the order only if most others kept up for 5 s while its own log was stalled.
- A shard that resumes waits for each log that gains on the clock, by [the rule on patience](../how-a-shard-runs.md). That replaces its list of portless nodes.

In both of two reruns all six spoofs were alerted, and 0 of 8,264 messages were late.

**Fault runs,** on the small world. An ingest pause and a machine crash kept all 33 promises tried, and the others' longest waits were 2.4 and 2.8 s.
Two runs that added outages of 20 s each broke one promise, once. Neither was run without the fix, so it is not known whether the fix makes them likelier.

- "Lost follows a backlog", after two frozen replicas. A log returned 3 s after its shard and had been passed over, and a verdict stood for 0.2 s with no `lost`.
  Patience is therefore spent more slowly while no other log has entries waiting. In the second run, made with that, this promise held.
- "Lost is told", after two crashed machines, in the second run. The aircraft was heard again 0.3 s before any status said that all was on time, so no `lost` was due.
  That message got a late verdict, and the check ended a silence only at a numbered one. It has [since been replaced](lost-check-ignores-late-messages.md).

**Second fix.** In six outages of 25 s, two logs resumed 0.1 to 4 s apart, and four times by over 2 s, where the patience was 1.25 s. So a node that is stalled and in order now tells shards so on each tick.
While it is heard, they spend its patience at a fifth of the rate, and it stays in order for as long: a quarter of the outage, up to 15 s.
A longer patience for every log was set aside untried, since a machine that stays dead would then hold verdicts past 20 s. The gain is shown only by the pacer's and the node's tests: no real run was made to have a log that late.

**Rejected,** by reasoning alone:

- Staying in order whenever commits are prompt. A node that had been cut off alone would keep its live traffic behind a backlog that shards had already passed.
- A fixed patience. An idle shard's standby has a tick up to 30 s old, so a plain failover would look like an outage, and wait for the dead machine's log.

**Cost.** After an outage of a minute or more, a log that does not return holds shards up for 4.5 s in the pacer's test, where the grace is 1.5 s. If no other log has entries, it may be five times the patience, 15 s.
A node that is heard but never records holds them up for 15 s, and they are on time within 19 s.
A log that returns after its patience is spent is still passed over, so a survivor that is not heard for 3 s can still make the outage's verdicts late.
The slowest log that goes at twice the clock's speed or more now sets the pace of recovery. Reports have one more field, and a node that does not send it counts as before.

Tests: `test_a_backlog_is_recorded_in_order_unless_another_node_kept_up_meanwhile` in tests/live/ingest/test_node.py, and
`test_a_restarted_log_does_not_either_though_the_other_resumes_later` in tests/live/scoring/test_pacer.py.

**Third fix.** A log that is passed over now gets a [second look](../second-look.md), so its order no longer decides whether a spoof is alerted. Its verdicts are still late.
The pacer's expected failure asked it to await a silent node, which cannot be told from a dead one. It gave way to tests that four spoofs of 2 km in such a log each get one incident:
tests/live/scoring/test_second_looks.py, and tests/cluster/test_second_look.py with a paused node.

**Independent check.** The retired script passes at 0e16f05: all six spoofs were alerted, and none of 8,264 messages was late.
