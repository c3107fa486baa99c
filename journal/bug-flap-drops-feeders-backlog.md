# A link that is cut twice loses what its feeders had sent

Open. An independent test of the feeders found it.

**Promise.** On one connection, only an ingest node's crash loses anything.

**Trigger.** Unplug an ingest machine for 18 s, plug it in for 3 s, and unplug it for 41 s more.

**Got.** 516 of 3521 receptions were lost. In another run, each of five real readsb feeders lost what it had heard in the first cut,
464 receptions in all. On 56a4659 the same cuts lost none, in the script or from readsb.

**Cause.** Between the cuts a probe is answered, so the node sends the feeder away, and it hangs up. Its kernel's next two resends fall
in the second cut. Linux gives up on a closed connection after about 100 s, before the third. Feeders that did not hang up lost nothing.

**Control.** With only the first cut, all are recorded.

`tests/finds/field/flap-drops-feeders-backlog.py` shows it. It needs root.
