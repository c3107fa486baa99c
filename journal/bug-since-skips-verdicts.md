# `export verdicts --since` can leave out the period's first verdicts

Open. Found by an independent test of the administrator's commands.

**Promise.** `export verdicts` gives each verdict of the period once, by `issued`.

**Trigger.** `--since` falls just after the time at which a segment was listed, and the archiver was slow to plan that segment. A standby that
plans its first segment is: it has yet to import the planner. A busy machine did the same with no fault, by 56 ms.

**Got.** The export exits 0 without that segment's last tick: 101 and 94 verdicts in two runs. The period before does not have them either.

**Cause.** `Archiver._plan` (history/archive/node.py) reads the time before it imports the planner and reads the logs' ends. So a segment can
hold ticks that were issued after its `time`. `Archive.scan` (history/archive/opening.py) skips every segment whose `time` is before `--since`.
Segments that are already listed have such times too.

**Control.** In two runs in which no standby planned, nothing was missing at the same places.

**Test.** `tests/finds/admin/since-skips-verdicts.py`.
