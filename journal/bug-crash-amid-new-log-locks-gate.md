# A crash of all machines while a log is being created leaves the gate shut for good

Open. Rank 2: the whole service stays down, but the crash must fall within a short moment. Found by an independent test
of restoring and resharding.

- **Promise:** after a crash or a power cut on all machines the cluster starts again by itself, and an interrupted
  restore carries on.
- **Trigger:** everything is killed just as a new lane's first Raft entry is on one server alone. `reshard` and a restored
  cluster's first start both create lanes.
- **Expected:** `status` passes within 120 s of the next start.
- **Got:** one storage node logs "waiting for m3 to catch up first" without end, the new lanes have no leader, and
  `status` keeps failing, with nodes that stay `starting`. Another restart does not help.
  `start storage-N --trust-disk` on the waiting node does.
- **Cause:** the positions of one such lane were none on m1, (1, 1) on m2 and none on m3. `Admission.obstacle`
  (`storage/log/server/admission.py`) holds m1 until m3 has that entry. But m2 and m3 elect no leader for the lane,
  apparently because JetStream wants every server's vote where a replica is empty. Lanes that were empty on all three
  had no leader either.
- **Runs:** the script showed it in both runs, at the first and the third try. Restores that were killed three or four
  times at random moments hit it in 2 of 7. The control, which kills 5 s later, passed its four tries.
- **Script:** `tests/finds/admin/crash-amid-new-log-locks-gate.py`
