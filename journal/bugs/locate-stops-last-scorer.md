# `machines locate` stopped a shard's only live scorer

Found by an independent check of every promise. One machine was dead, and `locate` put it in one data centre with its standby's. Verdicts stopped for 9.9 s, and for 28 s on busier cores.

**Cause.** A pair that shares a place was always parted by moving its second node, whichever was alive.

**Fix.** The dead one moves, to a live machine if there is one. `add`, `replace` and a lost machine's return part pairs too, and now go by the same rule. It costs each command one look at the status.

**Test.** `test_parting_a_pair_never_stops_its_only_live_node` in tests/cluster/test_datacenters.py.
