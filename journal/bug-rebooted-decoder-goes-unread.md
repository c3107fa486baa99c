# `skywatch feed` ignores a decoder for 150 s after its power cut

Open. An independent test of the feeder found it.

**Trigger.** `--from` names another machine, such as a Radarcape. That loses power, so no reset is sent, and is back in 5 s.

**Got.** The feeder dialled again 145 s after the decoder was back. All that the decoder hears meanwhile is lost, though the program is running and the cluster is well.

**Cause.** The feeder never writes to the decoder and sets no TCP keepalive, so only `_SILENCE_S` in decoder.py ends the dead connection.

**Control.** If the reset gets out, it is back at once.

`tests/finds/field/rebooted-decoder-goes-unread.py` shows it.
