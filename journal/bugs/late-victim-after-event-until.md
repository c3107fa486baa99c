# An event gains a victim a minute after its own end

**Open.** Found by an independent test of a tower's work. An aircraft that only switched ADS-B off, 60 s after the jammer had stopped, got a spell in its event.

**Cause.** A spell's start is bounded only from below, so spells join all through an event's 90 s of waiting.

**Test,** expected to fail: in tests/live/delivery/test_open_events.py.
