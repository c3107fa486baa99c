# A gap's card overstated it, and its alarm vanished unseen

Found by an independent test of the pages in a browser.

**How it showed.** "No alerts below 30,000 ft. Within 420 km", where 14 of 246 cells were lost at FL200. The map stayed on FL300, with no red cell. A restored gap left the strip unacknowledged, and was not in History.

**Cause.** The card gave the gap's bounds as its extent. The API listed only open gaps.

**Fix.** The card gives the area lost, and its bounds as bounds. The map follows a new gap until a person chooses a level. An ended gap stays in the strip and in History for 10 minutes.
History says that it has no older ones; `/v1/coverage/notices` does.

**Test.** tests/live/console/test_coverage.py.
