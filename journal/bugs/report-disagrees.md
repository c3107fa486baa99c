# A report disagreed with its own rows and with its event's page

Found by an independent test of the pages in a browser.

**How it showed.** "Last seen" was before 24 of its 31 rows. The page said 147 km, and the report 164 round another centre. A flight's level was 5,700 ft out, and one of the "flights in this region" was never in it.

**Cause.** Only spoofed flights dated the report. The two circles are of different things: where aircraft were struck, and where they flew while affected. A flight's level is its last known, and it is listed for each operator that was told of it.

**Fix.** Jammed flights date the report too. It shows both circles, and says what each is, what a level is, and which flights it lists.

**What is left.** The CSV and JSON do not mark a level that is from before the jam.

**Test.** `test_a_report_agrees_with_its_own_rows_and_its_events_page` in tests/live/console/test_reports.py.
