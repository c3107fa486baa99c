# An open report stood still while its event went on

Found by an independent test of the pages in a browser.

**How it showed.** A flight that was still jammed had an end time, and Save CSV, 45 s later, had other rows than the page.

**Cause.** The page read the report once, so that a print would hold still.

**Fix.** It reads it every 5 s until the event has ended, and again as a file is saved. A flight with no `ending` is shown as going on.

**Tests.** The last in tests/live/console/test_reports.py.
