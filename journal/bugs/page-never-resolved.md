# An Alertmanager page outlived its incident by a day

**Cured.** Found by an independent test of paging, in two runs of two. A lone incident was paged. While the endpoint answered 503, the incident joined an area event, and the dispatcher was killed. Its successor saw a member of an event,
took it never to have been paged, and sent no end. The page stood until its own expiry.

**Cause.** Which pages stand is not saved, and a successor worked that out from the present state, which had changed.

**Cure.** Alertmanager is told of every end, whether or not a page is known to stand. It ignores the end of what it never had. That costs one request for each member of an event. Saving the pages would cost a write for each, and add a second record that can disagree.
Slack gets no such end, since it would show it.

That cure [notified people needlessly](needless-ends-notify.md), so the pages are now [saved](../paging.md) after all.

**Test.** `test_a_successor_ends_what_was_paged_and_names_nothing_else` in tests/live/delivery/test_paging.py.
