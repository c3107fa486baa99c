# A jam that had stopped looked like one that goes on

Found by an independent test of the pages in a browser.

**How it showed.** For 90 s after a mixed jam stopped, its card and circle were unchanged and had no last-seen time. An ended one read like a live one in the strip.

**Cause.** Only the event's own page looked at its age.

**Fix.** `phaseOf` gives the card, the strip, the page and the circle one word: quiet, unheard or ended.

**Test.** `test_a_mixed_jam_that_has_stopped_says_when_it_was_last_seen` in tests/live/console/test_ages.py.
