# `machines remove` of a machine with a full disk never ends

Open. Found by an independent test of the administrator's commands, in two runs of two.

**Promise.** `machines remove` takes away a running or dead machine.

**Trigger.** One of four machines has a full disk, and is removed while it runs.

**Got.** The replicas move, and the command then stays at "Waiting for m2: moving to a new layout", which names a sound machine. The full
machine's ingest node has sent its feeders away, and its heir stays `not started yet`, as does the dispatcher's. So the cluster is left with one
ingest node, and receivers' two connections are both on it or refused. `status` fails meanwhile. Nothing was lost.

**Cause.** `_adopt` (cluster/supervision/layouts.py) retries for ever until it can save the layout, so the full machine keeps its old nodes and
reports its old version. `_renew` on every other machine waits for it, with no limit, before it starts an heir. From the code, any new layout
holds up the machines that come after the full one in the same way, and `remove` and `balance` then refuse to begin.

**Control.** With room on the disk, the removal ends and `status` passes.

**Test.** `tests/finds/admin/full-disk-hangs-remove.py`, which needs root to mount a small disk.
