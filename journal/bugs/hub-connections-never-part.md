# A hub's two connections stayed on one machine

Found by an independent test of the core.

**How it showed.** A hub dialled the next address whenever a connection closed. After one machine restarted, both connections were on another. 97 s later `status` said that any machine might fail, and that
machine's failure lost 915 receptions.

**Cause.** The list by which nodes part two connections, make `status` wait and raise the alarm had only receivers' own connections.

**Fix.** Reports name each node's hubs, and a second `Peers` follows them by the same rules, with each hub as one receiver. So a connection that lags stays, and one that never reads is reset.
A node of 0.6 ignores the new field, and parts no hub.

Listing a hub under each of its receivers was rejected. A receiver that also feeds directly would then look doubled, and the hub's only connection might be closed.
Two programs may also share a hub's UUID and forward different receivers. So a connection is sent on only if at least half of its sending receivers are heard on another, and otherwise the alarm is raised.

**Cost.** A hub whose two fixed addresses are on one machine, or in one data centre that the cluster can lose, has one connection closed about every 10 s, as a receiver does.

**Test.** tests/live/ingest/test_hubs.py. The case that first showed it now ends on two machines, and loses nothing.
