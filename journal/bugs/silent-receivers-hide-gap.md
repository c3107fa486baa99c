# Receivers that fell silent but stayed connected hid much of their gap

Found by an independent test of the pages in a browser.

**How it showed.** Half of a gap was drawn as heard for two minutes. One dropout raised six alarms over three minutes, which pushed spoofs off the strip.

**Cause.** A silent receiver counted until an aircraft was heard within 120 km of it. In the middle of an outage none is heard, and at its edge they come one by one.

**Fix.** See [who is deaf](../coverage.md#who-is-deaf). The strip shows all gaps as one alarm. A receiver that goes deaf under an empty sky sends just what a sound one does, and still counts.

**Tests.** `test_receivers_that_fall_silent_together_are_lost_together_under_one_aircraft` and the next in tests/core/coverage/test_coverage.py, and the first in tests/live/console/test_attention.py.
