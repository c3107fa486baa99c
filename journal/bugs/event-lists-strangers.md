# An event's page listed every aircraft with no fix

Found by an independent test of the pages in a browser.

**How it showed.** The first four on a jam's page had a broken GPS, one of them 300 km away.

**Cause.** The API did not name an event's jammed aircraft, so the page listed the region's.

**Fix.** The page lists those in the event's `no_fix_aircraft`, which come from the same record as its report.

**Test.** `test_an_events_page_lists_only_its_own_aircraft` in tests/live/console/test_jamming.py.
