# A short jam left the map green after a failover, or in a backlog

Found by an independent test of the map. About 50 aircraft lost their fix for 12 s, just after the dispatcher was killed, or while the watcher was frozen, or while feeds stalled. Spells and the event were right, but the map had 0 to 6 affected flights against 55, and a route through it was `clear`.

**Two causes.** The map counted only the spells that were going on at each look. And a successor counted no aircraft that was affected in the first 15 s, lest it count one twice. The same flights stayed counted as spared, so the error was all on the unsafe side.

**Fix.** Every spell is placed at least once, whenever it is learned of. A successor leaves out only the spells that began before the last entry that was surely saved.

**Cost.** Those of the last 20 to 50 s before a failover can count twice.

**Test.** `test_a_short_jam_is_on_the_map_whenever_it_is_learned_of` in tests/live/delivery/test_passes.py.
