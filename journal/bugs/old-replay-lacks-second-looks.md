# Replay through an earlier engine left out its second looks

Found by reading, while the fifth engine became an earlier one.

**Cause.** From the fourth engine on, a tick's input includes the report of a second look. The program that runs an old release did not pass it. An incident that a look opened would then be missing from the replay of later verdicts.

**Fix.** It passes the report to every engine that has one. No stored sample holds a second look, so this was not shown on data.
