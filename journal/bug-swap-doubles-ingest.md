# Exchanging a machine leaves two ingest nodes on one

Open. Found by an independent test of the administrator's commands.

**Promise.** One machine's death leaves the other verdicts on time, and streams say only `partial`. The feed addresses "are on different
machines", so a receiver that feeds two loses nothing ([volunteers](../docs/volunteers.md)).

**Trigger.** `machines add m4`, then `machines remove m1`, in a cluster with an ingest node on each machine (over 2,800 receivers). A smaller
cluster gets there at its second exchange. Later the machine that inherited m1's ingest node dies.

**Got.** `status` passed with no alarm, and listed two feed addresses on m4. Once m4 was killed, 49 of 49 statuses from 12 to 22 s later said
`delayed`. One of the six pairs of addresses had no node left. After three exchanges two of three machines were like that.

**Cause.** `add` makes a new ingest node, and `remove` gives the old one to an heir and never retires it (`add_heir` in cluster/planning/plan.py).
Two absent logs set `delayed` even if they are on one machine, and live/ingest/pairs.py counts nodes, not machines.

**Control.** With no exchange, no status is `delayed`.

**Test.** `tests/finds/admin/swap-doubles-ingest.py`.
