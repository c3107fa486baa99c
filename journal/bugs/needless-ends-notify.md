# Each victim that left an event notified the person again

**Cured.** Found by an independent test of the connectors. One event gave nine notifications under Alertmanager's default grouping. Our own test grouped by every label, which hid it.

**Cause.** Every incident's end was posted, as [the cure for a page that outlived its incident](page-never-resolved.md). Alertmanager notifies of an end that is new to a firing group, even if it never had the page.

**Cure.** [The book of what was sent](../paging.md) says where a page went, and an end goes only there.

**Test.** `test_a_successor_ends_what_was_paged_and_names_nothing_else` in tests/live/delivery/test_paging.py.
