# A reload moved jammed aircraft, and lost their trails

Found by an independent test of the pages in a browser.

**How it showed.** After a reload, aircraft whose track had stopped jumped back by up to 39 km, so two consoles disagreed. Trails were gone.

**Cause.** Their place was [an old point](stopped-track-looks-current.md) that only one page remembered.

**Fix.** A place now follows from the last 10 s of the stream. The tab keeps its trails through a reload. A newly opened console draws trails from its opening on.

**Tests.** The first two in tests/live/console/test_ages.py.
