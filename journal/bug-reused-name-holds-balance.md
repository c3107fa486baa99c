# A machine added under a removed machine's name is no storage member for five minutes, and `status` passes

Open. Rank 3. Found by an independent test of the administrator's commands.

- **Promise:** an added machine stores, `machines balance` gives it replicas, and `status` names any problem.
- **Trigger:** `machines remove m4`, then `machines add m4=ADDRESS` within five minutes, as after a mistyped address or a
  swap of hardware. Then `machines balance`.
- **Expected:** replicas move, two or three seconds each, or a message says what the command waits for.
- **Got:** `status` passes, and `balance` stays at its first "Moving ..." until five minutes after the removal: 312 s in
  all. By reading, `machines remove` would wait in the same way, and the new machine has no vote in the group of all
  servers meanwhile.
- **Cause:** JetStream knows a server by a hash of its name, and refuses a removed one for five minutes. `survey_lanes`
  (`storage/log/jetstream/health.py`) does not compare that group's members with the layout, and `_move`
  (`storage/log/server/moving.py`) asks again in silence.
- **Runs:** it showed in each of three runs. The control, with a new name, passed.
- **Script:** `tests/finds/admin/reused-name-holds-balance.py`
