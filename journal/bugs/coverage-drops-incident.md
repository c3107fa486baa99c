# `export coverage` drops `--incident` beside `--area-event`

**Open.** Found by an independent test of upkeep. The incident's row was missing.

**Cause.** The events' surroundings replace the whole selection.

It has no test yet.
