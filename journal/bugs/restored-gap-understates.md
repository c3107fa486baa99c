# A gap that was restored in stages ended as a small one

Found by an independent test of the pages in a browser.

**How it showed.** 258,420 km² were lost at every level. Once they were back, the card said that 8,850 km² had been lost below 30,000 ft.

**Cause.** The last notice repeated the last update.

**Fix.** Each update carries, unpublished, the largest extent and the highest level told so far, and a restored gap ends with those. Growth that was never told is not in them: that is less than a doubling, inside the gap's circle.

**Tests.** `test_a_gap_that_is_restored_in_stages_ends_as_it_was_at_its_worst` in tests/live/delivery/test_gaps.py.
