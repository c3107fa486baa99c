# Two emptied servers of three could elect an empty leader, and the cluster then stayed down

**Cured.** Found by an independent test of [the gate's new rules](../membership-by-voters.md), in 2 of 3 runs on a single server whose two lodgers' data had been deleted. The third replica was whole, and its lanes stayed without a quorum. No loss was shown. Two empty disks at once are more than we promise to survive.

**Cause.** The gate let both in together, since it assumed that JetStream counts an empty server's vote only when all vote. That is false in two ways, by the source of nats-server 2.15.1.

- An empty server takes the number of its routes for the number of servers, and it has none to itself. So two of three are "all".
- The server that a lane's first plan names as its leader counts empty votes. A server that has run since then hands that plan on as it was. With the full server running throughout, empty ones led lanes and the cluster stayed down in 4 of 4 runs.

**Fix.** The gate's exception for empty servers is deleted. Two that could elect each other now join only to vote, as any two replicas that are behind do, and the full one is elected.

**A wrong turn.** We first gave an empty server a route to itself. That cured the case that had been reported, and looking for the same mistake in the lanes then showed the second cause.

**Tests.** The first two of tests/storage/log/test_empty_votes.py, on real servers.
