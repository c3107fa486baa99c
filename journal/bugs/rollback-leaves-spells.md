# Going back to the last release leaves spells open for ever

**Open.** An independent test of upgrades found it, on a cluster.

**How it showed.** A cluster was upgraded from d751e578, taken back before `upgrade --finish`, and upgraded again. The five degraded spells that were open when the old dispatcher took over still had no `until` five minutes after their aircraft had recovered. So every later search listed them as going on.

**Cause.** The old dispatcher's checkpoints drop the spells. Its successor rebuilds only those of incidents, so nobody ends the rest, and readers keep their last saved version.

**Not tried.** The successor could search back for the last checkpoint that has spells, but a cluster that was never upgraded has none, and the search would have no bound. Better, readers could call a spell `unheard` once the log has gone on for some minutes without a new version of it, since an open one is saved each minute.

**Test.** `test_every_spell_ends_though_the_last_release_took_a_turn` in tests/live/delivery/test_editions.py is expected to fail.
