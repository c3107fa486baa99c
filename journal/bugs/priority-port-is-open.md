# The manual's first recipe for tar1090 opened an input with no login

**Cured.** Found by an independent reading of readsb's source.

**Cause.** `--net-sbs-in-port` listens on every address, and its priority input skips the check of speed. So whoever reached it could move any aircraft on the map.

**Cure.** The recipe has readsb dial `skywatch sbs --listen` on loopback, which opens no input. The other way now says how to bind it.

**Test.** tests/cluster/test_sbs.py runs that recipe with a real readsb.
