# An ingest node that was paused drops the frames of newly enrolled receivers

Open. An independent test of the feeders found it.

**Promise.** Enrolment needs no restart, and on one connection only an ingest node's crash loses anything.

**Trigger.** Pause an ingest node, and run `hubs add` and `receivers add` with four new receivers each. They send to that node for 6 s, from
2 s after the commands have returned. Then resume it.

**Got.** In both runs it lost all 174 receptions of those behind the hub, and all 252 of those that fed directly. It recorded all 119 of the hub's earlier receivers.

**Likely cause,** from reading the code. It greets the waiting connections and splits the hub's frames before it has read the registry's new entries.
That is also why it [takes frames from revoked receivers](bug-revoked-receiver-recorded-after-pause.md).

**Control.** With no pause, all 545 are recorded.

`tests/finds/field/enrolled-receiver-lost-after-pause.py` shows it.
