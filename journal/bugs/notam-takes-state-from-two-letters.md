# A draft NOTAM names another state's FIR, or leaves out one of its own

**Open.** Found by an independent test of a tower's work. Kaliningrad's also covered Minsk, and Delhi's left out Mumbai.

**Cause.** The first two letters of a code are taken for its state.

**Test,** expected to fail: in tests/live/airspace/test_open_bugs.py.
