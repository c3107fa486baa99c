# True positions, sent to a hub, froze honest aircraft on its map

Found by a reading of readsb's source against the manual.

**How it showed.** With three of a receiver's five aircraft spoofed and `skywatch sbs` running, the other two stood still on the map for as long as it lasted.

**Cause.** The lines make every false claim fail readsb's check of speed. With `--net-receiver-id`, which a hub needs, each failure counts against the receiver that heard it, and readsb soon uses none of its frames.
The manual let the map's readsb be the hub, and the test looked only at the victims.

**Fix.** The map is drawn by a second readsb without that option, which the hub feeds. `--lat` and `--lon` also avoid it, but limit the range. Fewer lines would let the claims win.
Skywatch cannot enforce this, since the lines' connection says nothing of readsb's options.

**Test.** tests/feed/test_map_beside_hub.py runs two real readsb programs with the options that it reads from the manual. The honest aircraft are 0.08 km from the truth after 13 s of lines. With the lines sent to the hub they are 2.5 km behind.
