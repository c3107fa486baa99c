# A level spoof was confirmed as a false altitude

Found by an independent test of detection, on a coast of three receivers. A claim 33 km out, at its true altitude, got alerts that blamed the altitude, with `offset_km` 2.3.

**Cause.** Three ranges that fit another place can also fit the claimed one at another height, and height was tried first.

**Fix.** Unless the altitude has made an impossible step, it takes a message with four ranges to refute it. Three coasts that had 20 such alerts now have none.

Test: seed 4 in tests/core/engine/test_spoofed_neighbours.py.
