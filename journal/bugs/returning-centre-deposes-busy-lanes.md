# A data centre's return deposed the lanes that had kept four replicas

**Found** in the servers' logs of a run of the whole `world`.

**How it showed.** Two seconds after the repair, six reception logs lost the leader of the lane in use, and their ingest nodes could not record for some seconds.

**Cause.** Only an idle lane leaps to a term that the absent servers cannot reach. A writer changed lanes only if a bare majority was left, and these logs had just one replica in the lost data centre.

**Fix.** While a server is gone, such a writer uses its other lane for 8 s of each minute. That lane's leader is further away, so those commits take a round trip longer. See [the measurements](../copying-after-a-cut.md).

**Test.** `test_a_lane_in_use_with_four_of_five_replicas_gets_a_rest_in_which_to_leap`.
