# A feed on a choked line gives repeated bytes a verdict too many

Open in part. Found by our own fault check, where a machine was held to 1 Mbit/s and nine repeated positions had more verdicts than sendings.

**Cause,** from five of those verdicts and the code. The feed had fallen 0.3 to 5 s behind with nothing to show it, so its copy was near no known sending.
Since its receiver had heard the bytes before, that was believed.

**Fix.** It is believed only if that receiver has lately dated a sending as others did, or the aircraft is frozen. No more repeats were merged for it, in 1.1 million simulated messages.
The fault was not run again.

**Open.** A feed that is late by just one interval has its first copy taken for the second sending, and its second for a third. That is also what three real sendings would give.
Two of the five were like that, and two more of the nine were of a frozen aircraft.

Tests: `test_a_feed_that_brings_both_sendings_seconds_late_shows_no_third` in tests/core/engine/test_repeats.py, and the next, which is expected to fail.
