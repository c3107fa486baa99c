# Dismissing an incident erased its note

Found by an independent test of the pages in a browser.

**How it showed.** A saved note went with the next mark, as did each member's when its event was marked. A second note replaced the first unasked, and one typed before Acknowledge was not sent.

**Cause.** A mark was stored whole, with or without a note. The buttons did not know of the note's box.

**Fix.** The gateway keeps a note until another is sent. The buttons send what is typed, for the item alone. The page first reads the saved note, and asks before replacing it.
Two notes that are saved within one round trip of each other are not asked about; the audit log has both.

**Tests.** The first three in tests/live/console/test_notes.py.
