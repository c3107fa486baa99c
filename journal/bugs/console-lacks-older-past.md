# The console has no trails from before it opened

Found by an independent test of the pages in a browser.

**How it shows.** A console that opens during a jam draws the same places as any other, but its trails take two minutes to fill.

**Cause.** The stream has only the present. `export tracks` has the past, but takes seconds.

**Cure.** A console asks `/v1/playback/tracks` for the last two minutes as it opens. That replaced the copy of the trails that a tab kept through a reload. History used to list a gap only until 10 minutes after it ended, and gaps are now [searched](../searching-by-overlap.md) like incidents.

**Test.** `test_a_console_that_opens_late_or_reloads_has_the_same_trails` in tests/live/console/test_ages.py.
