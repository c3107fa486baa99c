# `up` starts the folder of a `restore` that did not finish

Open. Found by an independent test of the administrator's commands, in two runs of two.

**Promise.** `restore` takes exactly what the backup lists, and no folder can start without that.

**Trigger.** `restore backup --out cluster` is stopped with Ctrl-C while it copies the archive. Then `up --dir cluster`.

**Got.** `up` loads the half-copied backup. The cluster had been resharded, and its scorers stay at `loading its shard`. The archivers lack a
segment, so `export` fails. `status` fails, and nothing says that the restore was cut short. The backup is unharmed.

**Cause.** `restore` writes `cluster.json` last, so that an unfinished folder cannot start. But `local_folder` (cluster/planning/folders.py) takes
a folder without one for new, and plans a layout with the first generation of shards. `load_if_waiting` then loads `to-restore` under it.

**Control.** If `restore` finishes, every verdict is there and new traffic is judged.

**Test.** `tests/finds/admin/up-starts-failed-restore.py`.
