# Without clocks, an honest aircraft with a weak transmitter got an incident

Found by an independent test of detection. Of 180 light aircraft that sent 15 dB below the airliners, 24 were convicted by the fingerprint.

The weakest power that it tried was 7 dB down. A weaker aircraft was missed by receivers that should hear it, so a place further from them fitted
better. It now tries 13 dB down too, at a prior of -6 nats.

None of the finder's 90 is now convicted. Of 360 others at 10 to 20 dB down, 2 are, against 38. So the limit has moved and is not gone: the
model has no power below 13 dB down, and a lower one would explain away more spoofs. Alerts on spoofs of 100 to 260 km moved by under a point in ten kinds of world.

A transmitter 8 dB strong was reported convicted once. We tried 180 and saw none.

**A lower power.** It now tries 20 dB down too, at -8 nats. Of 480 aircraft at 10 to 22 dB down, none is convicted, against 5. As many of 240 that enter 200 km out are alerted: 234.
In those worlds most aircraft are weak, and 3 of the 320 ordinary ones had an incident, against 4. We did not trace them, and count them with [the fingerprint's other false incidents](shaded-antennas-convict.md).

Learning tried that power too, so a receiver that invented aircraft was set aside after 61 s, not within 30. It now keeps to the earlier powers.

Tests: tests/core/engine/fingerprint/test_evidence.py and test_limits.py.
