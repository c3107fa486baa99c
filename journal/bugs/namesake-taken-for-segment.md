# Another history's folder of the same name was taken for a segment

Found by a review of what [interrupted-backup-poisons-restore](interrupted-backup-poisons-restore.md) and [backup-mixes-two-histories](backup-mixes-two-histories.md) left, and shown in simulation.

**How it showed.** With a sound folder under the next segment's name, the archivers reported it held, and the logs were trimmed. `backup` kept such a folder, and `restore` took it.

**Cause.** A manifest was checked against its own checksums, and never against the catalogue.

**Fix.** Its index must end each log where the catalogue says. Archivers, readers, `backup` and `restore` all check that, and the right segment replaces the other. A new field would have been exact, but would not have covered what is already written.

**Limit.** A thinned segment, or one in an earlier format, need only not reach beyond those ends. Two histories whose every log ends at the same entry look alike.

**Tests.** The two with `namesake` in their names, in tests/history/archive/test_backing_up.py.
