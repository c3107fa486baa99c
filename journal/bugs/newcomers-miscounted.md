# An acknowledged event miscounted who had joined it since

Found by an independent test of the pages in a browser.

**How it showed.** A jam was acknowledged at 40 aircraft. At 60 its card said "60 more since". Aircraft that joined by losing their fix gave "No more since".

**Cause.** The card counted members with no mark. A member's mark lapses as its offset grows, and an aircraft with no fix has no incident to mark.

**Fix.** The index notes when each of an operator's aircraft was first saved as the event's, and the card counts those after the mark. A spell's own `since` would not do, since a slow drag is found long after it begins. A count stored with the mark would not say which aircraft are new, or in whose region.

**Seen.** On a cluster of 100 receivers, a spoofer froze 80 aircraft for 130 s, and its event was acknowledged at 50. The card ended at "30 more since", and none of the 80 alarmed. The 15% of
receivers that dropped out with it gave one entry on the strip. That was one run.

**Tests.** `test_an_events_mark_covers_its_own_victims_however_they_change` and the next in tests/live/console/test_jamming.py.
