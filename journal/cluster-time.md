# Cluster time instead of each machine's clock

Ingest stamps every copy with a server time, scorers wait behind those stamps, and gateways report
`delayed` by comparing them with now. If each read its own wall clock, one machine stepped by five
minutes would make its copies five minutes early or late, and its gateway would report a stall that
does not exist, or hide one that does.

Three designs were considered. None of the losers was built.

- **Wall clocks and an alarm.** It tells the administrator after the verdicts are already wrong.
- **Every node exchanges heartbeats and takes the median.** At 12 machines that is about 140 nodes
  hearing each other, 20,000 messages a second. Worse, a node that restarts while the others are
  still slewing would adopt a different time from its own standby.
- **One clock a machine**, which is what runs. The supervisor asks the other supervisors once a
  second, and writes one offset from the kernel's uptime into an 8-byte mapped file. A node reads
  the time with no system call beyond the clock's own, keeps it across its restarts, and carries on
  at a steady rate if the supervisor freezes.

The offset never steps while nodes run. I first meant to step forward when a majority was ahead,
since that cannot reorder anything. But on one machine the "majority" is one clock, and a clock that
is stepped forward and back again would leave the cluster minutes ahead with no quick way home. So
it slews at 1 ms a second, both ways. The price is that a cluster started with two wrong clocks
stays wrong for a long time; every machine then shows the skew alarm, and stopping all of them sets
it right.

With two machines left the median is ambiguous, and the one nearer cluster time wins. Two machines
that start together and disagree wait up to 30 s for the third.

The first version took one reading from each peer. Three machines on one host, and so with one wall
clock, then started 95 ms apart: the reading had included a TLS handshake, all of it before the peer
read its clock. It now keeps the quickest of up to five exchanges.
