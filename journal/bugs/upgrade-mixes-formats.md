# Formats changed after 2335af33 with no new edition or engine

Found by an independent test of the rolling upgrade, and by reading the differences. No release had it.

**How it showed.** With an old scorer as the writer, both new calibrators crashed 31 times in 90 s on `KeyError: 'connection'`, and after a minute 55% of verdicts were
`insufficient_coverage`. No old verdict replayed, since the engine still called itself 4. And the stamps' table of ages had lost a step, so every stored stamp of a
connection over 12 minutes old was read as a connection's first.

**Cause.** The rolling test went from this source to a patched copy of itself. Nothing ran the real release beside this one.

**Cure.** The engine is 5 and the edition 2. Until an upgrade is finished, a scorer sends its samples in both layouts, and a teacher takes either. Dropping the other
release's samples would have been simpler, but clocks go stale in a minute, and an upgrade takes several. The table of ages is the released one again, and an exact
age uses a bit that no stamp has, from edition 2.

**Cost.** Samples take twice the bytes on the bus until `upgrade --finish`.

**Tests.** `test_earlier_training.py`, `test_stamps_that_the_last_release_stored_keep_their_meaning`, and the schedule `upgrade-machines-rolling-from-release`. That
schedule first passed with the crash in it, since it never left an old writer with two new calibrators. Its order of machines now does.
