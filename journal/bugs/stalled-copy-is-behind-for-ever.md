# A replica that had everything was called behind for ever

**Found** by emptying one of three machines on links of 200 Mbit/s, at half of peak.

**How it showed.** A minute after the last copy had ended, `status` still said `the replica on m3 is behind`, with a lag of 44, and that no other machine was safe to restart. All three replicas had the same last record.

**Cause.** A leader notes how much a copy has left, and keeps that note if the copy stalls. Only another copy to the same server, or a restart, clears it. Here another leader finished the copy, and the lane then went back to the first.
nats-server 2.15.4 reports it in the same way. Handing lanes away from slow machines and back makes this likelier.

**Fix.** A replica that answers its leader, and serves the record that was the leader's last a moment before, counts as current. That costs one small request for each lagging replica and look.

**Test.** `test_a_replica_with_the_last_record_is_current_whatever_its_leader_says` has a real leader begin a copy that nobody takes.
