# An ingest node with no feeders ends the others' order after an outage

Open. Found by an independent test of [the fix for long outages](bug-outage-hides-spoof.md), in two runs of two.

**Promise.** Logs go through up to ten minutes of a storage outage in order, so that its messages get a `seq` and the full tests.

**Trigger.** Every feeder of an `up` is on one of its two ingest nodes, as plain Beast feeders are after the other has restarted. Storage has no majority for 130 s.

**Got.** 6,774 of 9,261 verdicts were late ones, and 1,748 of 9,254. Those are tested only for gross jumps. No spoof was injected.

**Cause.** From the code: the idle node has no backlog, so it is prompt 5 s after the repair. `Peers.most_keep_up` then holds, and the other node puts live traffic first.
[Nodes with no ports](bug-portless-nodes-end-order.md) did the same.

**Control.** With feeders on both nodes, 109 of 9,263 were late. All three runs shared three cores.

**Test.** `tests/finds/admin/idle-node-ends-order.py`.
