# The join page misread or refused what people paste, and could lose a key

Found by an independent test of the pages in a browser.

**How it showed.** "1,200 ft" was told to write 1200, which registered 1,200 m. "48.1 N", "35 metres", and an invitation with a full stop were refused. A reload emptied the form. The second click of a double click on Join landed on "Add another receiver", which then discarded the key's only display.

**Cause.** The advice dropped the unit, and each field took one spelling. While mending that we found that "12,000 ft" was read as 12 ft.

**Fix.** Feet take a separator of thousands, and advice names its unit. One function takes a secret out of whatever it was pasted with. The page ignores that second click, and lists the receivers that its tab has added, with their secrets.

**Tests.** The last four in tests/live/console/test_joining.py.
