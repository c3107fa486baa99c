# The console has no trails from before it opened

**Open.** Found by an independent test of the pages in a browser.

**How it shows.** A console that opens during a jam draws the same places as any other, but its trails take two minutes to fill.

**Cause.** The stream has only the present. `export tracks` has the past, but takes seconds.

**Cured in part.** History used to list a gap only until 10 minutes after it ended. Gaps are now [searched](../searching-by-overlap.md) like incidents.

**Test.** `test_a_console_that_opens_late_has_the_trails_too` in tests/live/console/test_ages.py is expected to fail.
