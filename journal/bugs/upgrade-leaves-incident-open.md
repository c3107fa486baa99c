# After an upgrade, an incident that was clearing stayed open

Found by an independent test of the cluster under load. Twelve spoofs of 42 km ended just before an upgrade. None was cleared, and their aircraft were
never `clean` again. Other incidents lost their `spoofed_from` and largest offset, and were `renewed` for no reason.

Any verdict since the checkpoint zeroed the offset in the ledger, on the ground that it might have changed. The new engine then asked for 0.68 km. The
ledger has no room for the rest, and its layout never changes.

But the new engine already reads the last ten minutes of ticks, and a suspect aircraft has an alert each minute. It now takes the incident from those alerts.
The last alert alone would clear a spoof that had shrunk since, so later suspect verdicts with a true position can lower the offset. Only a suspect verdict
now zeroes it in the ledger. The 30 s of clearing [carry on too](../rolling-upgrades.md#saving-ahead).

Tests: tests/core/engine/test_snapshot.py.
