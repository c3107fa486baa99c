# A hidden spoof got no alert if it claimed the same spot as another

Found by an independent test of [corrections](../correcting-incidents.md), before their release. An aircraft was sent to one spot twice, a cut hid one of the two, and there was only one incident.

**Cause.** A look knew an episode for told if any of its frames had been convicted, at whatever time. A fixed spot repeats its bytes.

**Fix.** The verdict must also be from the episode's time, or have a later time that is only an arrival.

**Test:** `test_two_spoofs_that_claim_one_spot_are_two_episodes` in tests/core/engine/test_hidden_episodes.py.
