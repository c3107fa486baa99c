# With one machine's disk full, `reshard` stops every verdict until that disk has room

Open. Rank 1. Found by an independent test of the runbook.

- **Promise:** the cluster survives the loss of any one machine, it takes two full disks to stop writes, and `reshard`
  works on a live cluster.
- **Trigger:** three machines. One's data disk fills, and verdicts go on. Then `skywatch reshard 2`.
- **Expected:** verdicts again within seconds, as when that machine is killed, frozen or stopped. Or else a refusal.
- **Got:** `reshard` exits 0, and the old scorers are stopped. Every new scorer stays at `starting`, and no operator gets a
  verdict or an alert until room is made and the full server has restarted. Streams do say `delayed`. Nothing is lost, but
  `status` does not say why, and a second `reshard` would need new logs too. `export` fails meanwhile, and wrongly
  says that no majority answers.
- **Cause:** the new shards' logs cannot be created. JetStream answers `no suitable peers for placement, peer offline`
  (10005), since it will not place a replica on the full server. `NatsLane._make`
  (`storage/log/jetstream/lanes.py`) asks again for ever, in silence. `reshard` (`cli/reshard.py`) commits the layout
  without creating those logs first, and `Supervisor.shed` stops the old scorers at once.
- **Another trigger,** seen in one run with no script: all three machines crash, one never returns, and the other two are
  started with `--trust-disk`. Verdicts flow, and `reshard` then stops them in the same way.
- **Runs:** it showed in each of three runs. The control, with room on the disk, passed. So did a run with a fourth machine.
- **Script:** `tests/finds/admin/full-disk-reshard-stops-verdicts.py`
