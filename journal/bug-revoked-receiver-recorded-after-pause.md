# An ingest node that was paused takes frames from revoked receivers

Open. An independent test of the feeders found it.

**Promise.** A revoked receiver is disconnected, and the change is on a majority when the command returns.

**Trigger.** Pause an ingest node, run `receivers revoke`, and let the receivers send from 2 s after it has returned. Then resume the node.

**Got.** All of it was recorded: 95 of 95 receptions after 4 s of sending, and 525 of 525 after 20 s. In the script, 662 were
recorded and an operator was sent 179 verdicts on them, none `clean`. Hubs and `skywatch feed` were not tried.

**Likely cause,** from reading the code. The first sweep after the pause runs before the registry's new entry has
been read, so before `_close_revoked`. Gateways got a [proof](registry-proof.md) for this, and ingest nodes have none.

**Control.** With no pause, nothing is recorded.

`tests/finds/field/revoked-receiver-recorded-after-pause.py` shows it.
