# The console has no trails from before it opened, and no old gaps

Found by an independent test of the pages in a browser.

**How it shows.** A console that opens during a jam draws the same places as any other, but its trails take two minutes to fill. History lists a gap only until 10 minutes after it ends, and says so.

**Cause.** The stream has only the present, and no query finds past gaps. `export tracks` and `/v1/coverage/notices` have both.

**Not yet tried.** Reading those from the page.

**Test.** `test_a_console_that_opens_late_has_the_trails_too` in tests/live/console/test_ages.py is expected to fail.
