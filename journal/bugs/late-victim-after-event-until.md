# An event gains a victim a minute after its own end

Found by an independent test of a tower's work. An aircraft that only switched ADS-B off, 60 s after the jammer had stopped, got a spell in its event.

**Cause.** A spell's start was bounded only from below, so spells joined all through an event's 90 s of waiting.

**Fix.** Under the [one rule](../one-rule-for-events.md), a lone spell's odds include the chance that the source was on. Only a crowd, or the source's own falsehood, shows that it has resumed.

**Test.** `test_an_aircraft_that_stops_ads_b_a_minute_after_the_jammer_is_no_victim` in tests/live/delivery/test_one_source.py.
