# No page resolved if the cluster's clock led Alertmanager's

**Cured.** Found by an independent test of the connectors, with a lead of 1 s, and by a reading of Alertmanager's source. The page fired for a day.

**Cause.** An `endsAt` that is still ahead by its own clock is merged with the stored alert, and the later of the two wins. The end was also sent only once, so a restart of Alertmanager lost it.

**Cure.** An end is [dated at its page's start, and repeated](../paging.md) for five minutes.

**Test.** `test_a_real_alertmanager_ends_up_with_those_pages_and_notifies_only_of_news` in tests/live/delivery/test_pager.py.
