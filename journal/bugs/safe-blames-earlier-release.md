# On one server, `machines safe` blames an earlier release

**Open.** Found by an independent test of upkeep. `--wait` then never returns.

**Cause.** "Not safe, and no problem" is taken to mean an old supervisor.

It has no test yet.
