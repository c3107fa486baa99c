# With no clocks, lasting shadows made a claim 109 km out clean

Open. On the fingerprint, at most 1 in 10,000 messages 100 km out may be `clean`, over all the clockless worlds together.
In `benchmarks/fingerprint_odds.py --seeds 6000 6001`, 85 of 213,606 were. None was of the 45,243 from 200 km.

All 85 are of one aircraft, which 12 to 16 receivers heard, in the fifth minute after a start from no model. Every link had a lasting loss of 4 dB, one sigma.
Seeds 5000 to 5007 [had none in 870,073](far-image-is-clean.md), on an earlier commit. Together that is 0.8 in 10,000, but the errors come an aircraft at a time, so the stated odds are not shown to hold.

We did not read its tallies. The [bars that allow for lasting errors](clockless-false-clean.md) are the place to look. Each rise costs honest cleans, of which that kind of world has 25%.

Test: seed 6000 of the first test in tests/core/engine/fingerprint/test_limits.py, expected to fail.
