# Two emptied servers of three can elect an empty leader, and the cluster then stays down

**Open.** Found by an independent test of [the gate's new rules](../membership-by-voters.md), in 2 of 3 runs on a single server whose two lodgers' data had been deleted. The third replica was whole, and its lanes stayed without a quorum. No loss was shown. Two empty disks at once are more than we promise to survive.

**Cause.** The two pass the gate together, and bootstrap the servers' own group before they meet the full one. The gate and its models assume that JetStream counts no empty server's vote, which is false while that group bootstraps.

It has no test yet.
