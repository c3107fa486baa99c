# A spoof on an address that two others share can be missed

Open without clocks. Known from the project's own simulations.

An address has two tracks, so the third aircraft's frames had no evidence. With five clocks they are now [located one by
one](bug-hopping-spoof-never-alerted.md), and a spoof of over 3 km is alerted in about 5 s. Without clocks the
fingerprint needs a track, and the spoof is still missed. A third track would cure it, at half as much memory again for
every aircraft. It was not built.

Tests: tests/core/engine/test_broken_tracks.py, where the case without clocks is expected to fail.
