# A note changed a mark, or silenced an alarm

Found by an independent test of the pages in a browser.

**How it showed.** One person dismissed an incident and another only saved a note, after which the mark and its audit record were the second's. A note on a new incident acknowledged it. A half-typed note was saved by a button on another page.

**Cause.** `POST /v1/marks` took no note without a mark, so the console sent the mark that it last saw, or `acknowledged`.

**Fix.** A note may come alone. The gateway saves the standing mark again with it, on condition that no other entry has come between. That needs no new format, so gateways of the last release read it. A separate kind of entry would have had to wait for the new edition. The console sends a mark and a note apart, the mark first, and a draft only from the page that shows it.

**Tests.** The last three in tests/live/gateway/test_marks.py, and the last four in tests/live/console/test_notes.py.
