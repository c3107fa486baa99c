# `machines remove` drops the backlog of a machine that was stopped last

Open. Found by an independent test of the administrator's commands.

**Promise.** If a machine "is dead or stopped and may hold a backlog, `remove` refuses" ([administration](../docs/administration.md)).

**Trigger.** Four machines are stopped in good order, and m1 takes plain Beast for 15 s before it is stopped last. The others are started again,
with `--trust-disk` since m1 is absent. Then `machines remove m1`, without `--lose-backlog`.

**Got.** It exits 0, saying "Its logs name no backlog", and `status` passes. All 4,454 receptions are lost. They are in 77 sound files in m1's
folder, which can no longer start.

**Cause.** `_has_backlog` (live/ingest/draining.py) believes the log's last entry. A node holds files mostly when it cannot write its log, so
that entry cannot name them. [The first fix](bug-remove-drops-backlog.md) notes this for a machine that was cut off. Only an entry that says
"stopped with nothing held" could show that there is no backlog.

**Control.** If m1 is started with the others, the removal loses nothing.

**Test.** `tests/finds/admin/remove-drops-unnamed-backlog.py`.
