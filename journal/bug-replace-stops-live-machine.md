# `machines replace` with a live machine's name ends the majority, and no command brings it back

Open. Rank 2. Found by an independent test of the administrator's commands.

- **Promise:** `machines replace` gives a dead machine's place to a new one, and the cluster survives one machine's loss.
- **Trigger:** of three machines m2 is dead. The administrator follows the runbook, but types `m3=ADDRESS`.
- **Expected:** a refusal, since m3 answers and m2 does not. `machines remove` refuses in such a state.
- **Got:** the command succeeds. m3 exits, and renames its `cluster.json` so that it never starts again. The new m3 waits
  at the gate for m2. Nothing is recorded or judged, and `machines replace m2=ADDRESS` fails for want of a majority.
  The runbook has no cure but a backup.
- **Cause:** `replace` in `cli/machines.py` commits `plan.with_replacement` without asking which machines are alive.
- **Runs:** it showed in each of two runs. The control, which names m2, passed. Replacing a paused machine that later
  wakes lost nothing.
- **Script:** `tests/finds/admin/replace-stops-live-machine.py`
