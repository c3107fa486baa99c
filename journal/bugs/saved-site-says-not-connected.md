# Saving a site said that the receiver was not connected

Found by an independent test of the pages in a browser.

**How it showed.** For 10 s after a site was saved, the page of a receiver that was feeding said "It is not connected".

**Cause.** A new site is a new row. The page asked at once, before the ingest node had moved the feed to it, and asked again only after 10 s.

**Fix.** For 2 s after a change, the gateway waits for the feed before it answers.

**Test.** `test_a_feed_that_is_slow_to_follow_a_saved_site_is_not_called_absent` in tests/live/console/test_volunteers.py.
