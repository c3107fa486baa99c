# Going back to the last release left spells open for ever

Found by an independent test of upgrades, on a cluster.

**How it showed.** A cluster was upgraded from d751e578, taken back before `upgrade --finish`, and upgraded again. The five degraded spells that were open when the old dispatcher took over still had no `until` five minutes after their aircraft had recovered. So every later search listed them as going on.

**Cause.** The old dispatcher's checkpoints drop the spells. Its successor rebuilds only those of incidents, so nobody ended the rest, and readers kept their last saved version.

**Fix.** A spell that goes on is saved each minute. So one that was last seen four minutes before the log's last step is `unheard`, to the dispatcher, the gateways' index and the export alike.

**Rejected.** The successor could search back for the last checkpoint that has spells. But a cluster that was never upgraded has none, so that search has no bound.

**It cured another.** The same test saw 11 jams that went on shown as `unheard` during an upgrade. The last release does not save how a flight ended, so each of its flights was read as unheard. One that was still heard when it was saved now goes on, and lapses if no more comes.

**What no reader can mend.** The last release saved only the aircraft of area events. A lone lost fix, or any degraded one, that began and ended under its dispatcher has no spell.

**Tests.** `test_every_spell_ends_though_the_last_release_took_a_turn` and `test_a_jam_that_goes_on_under_the_last_release_is_not_called_unheard` in tests/live/delivery/test_editions.py.
