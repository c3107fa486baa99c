# The manual's hub dropped the frames that tracks need

Found by an independent test of connectors.

**How it showed.** Behind a readsb with `--net-ingest` and `beast_reduce_plus_out`, each position had 17.5 copies, and each velocity or frame of type code 0 had one. Five jammed aircraft got no track point in 50 s, for 250 with `beast_out`.

**Cause.** The recipe was [measured on positions](../two-connections.md), before tracks used other frames.

**Fix.** The manual gives only `beast_out`. Running hubs still have the old options, so `status` and `hubs list` name them (live/ingest/connections/reduction.py). Every third sweep, a node counts the further copies of
positions, and of velocities and type code 0. Once the positions' share would give 60 further copies of the others, under a fifth of that is a reduction.

The ratio of positions to other frames was rejected, since it depends on the aircraft. So was the plain share of doubled frames: receivers may share no aircraft, or flush so far apart that their copies seldom meet in one sweep.
Positions suffer the same, so they are the measure. The price is that a hub which reduces positions too is not named.

**Test.** tests/live/ingest/test_hubs.py, with seeded skies of 3 to 11 receivers, 5 to 29 aircraft, and mixed overlap, delay and flushing. In 200 fresh ones of a minute each, no sound hub was named, and 173 reducing ones were.
With a real readsb and 29 receivers, the old options raised the alarm and the new ones did not.
