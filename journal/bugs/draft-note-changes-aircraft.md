# A typed note moved to the next aircraft's page

Found by an independent test of the pages in a browser.

**How it showed.** Type a note and open another incident. The draft was in its box, and Save acknowledged the wrong aircraft.

**Cause.** The draft lived in an input that Preact reused.

**Fix.** Drafts are kept by the ID of their subject. A key alone would have thrown the draft away.

**Test.** `test_a_draft_stays_with_its_aircraft` in tests/live/console/test_notes.py.
