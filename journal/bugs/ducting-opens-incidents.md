# Honest aircraft heard through a duct got incidents, though every clock was good

Found by an independent test in the manner of field reports. Six receivers heard airliners 650 to 770 km away, by paths up to 460 m
longer than the chord. 15 of 100 got an incident for being out of reach.

Clocks vetoed the fingerprint only if all of them backed the claim, and none had disputed it for 30 s. But a few hundred metres
of misfit are nothing beside the tens of kilometres that the fingerprint's place would leave. The veto now
[compares the two places](twin-clocks-hide-spoof.md). There were none in 15 worlds, and the aircraft that falsely claimed the
same place was alerted in each. We did not need to model the curve.

With no clocks a duct [still convicts](duct-without-clocks.md). Six receivers that hear a claim 700 km away, and nothing that times it, are then all the
evidence that a real spoof would give. The false incidents under overload and at growth, which were never reproduced, were not looked into.

Test: tests/core/engine/test_ducts.py.
