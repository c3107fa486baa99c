# A certificate's alarm went by the one that a gateway started with

Found by an independent test of public certificates.

**Cause.** Handshakes reread the file. The alarms and the advertised host did not, and no alarm ever ended.

**Cure.** They are worked out from the file every second.

**Test.** `tests/live/gateway/test_addresses.py`.
