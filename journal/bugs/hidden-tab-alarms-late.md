# A console in a background tab counted an alarm up to a minute late

Found by an independent test of the clients. In stock Chromium, the title changed 22 to 52 s after the incident, against under a second in front.

**Cause.** The console paced its polls and redials by chained timers, which Chromium runs once a minute in a hidden tab. The browser tests' driver turns that off, so they never saw it.

**Fix.** A worker keeps those times. Polling at each status would have cured the title, but not the redial after a gateway dies.

**Test.** `test_a_tab_whose_timers_are_slowed_still_counts_an_alarm` in tests/live/console/test_browser.py.
