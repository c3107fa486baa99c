# After two quick reshards, `replay --sample` says that it leaves out verdicts of a release that never ran

Open. Rank 3. Found by an independent test of resharding.

- **Promise:** `replay --sample` says so when it skips an earlier release's verdicts.
- **Trigger:** in a new cluster, a `reshard` follows another before the first one's scorers have made a tick.
- **Expected:** no such message.
- **Got:** "Verdicts of e2- models are left out ... name its --old-python", from then on. No verdict is left out.
- **Cause:** the skipped generation's logs hold only a seal. Its `Progress` comes from `begin` or `_furthest`
  (`live/scoring/recovery.py`), which leave `engine` at its default of "2". `engines_used` counts that seal.
- **Runs:** it showed in each of two runs. The control passed.
- **Script:** `tests/finds/admin/skipped-shards-claim-old-engine.py`
