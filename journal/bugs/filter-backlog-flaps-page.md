# After an endpoint's outage, one incident was paged again and again

**Cured.** Found by an independent test of the connectors. With `--min-offset-km`, Slack was paged three times, and Alertmanager was twice told that the incident had joined an event. There was none.

**Cause.** One old message was judged by the newest state, and the next by its own small offset. A backlog also made a successor forget the pages that stood, so that they were never renewed.

**Cure.** A sender [reads up to the newest message](../paging.md) before it decides anything.

**Test.** `test_each_thing_that_needs_a_person_gets_one_page_and_one_end` in tests/live/delivery/test_pager.py.
