# An address that was added during an event was never paged

**Cured.** Found by an independent test of the connectors. A Slack address got nothing for the event, nor for six later victims.

**Cause.** A sender that started took all that went on as already paged, and then let that page stand for each new victim.

**Cure.** [The book of what was sent](../paging.md) is empty for a new address, so all that goes on is paged.

**Test.** `test_an_address_that_is_added_during_an_event_is_paged_for_all_that_goes_on` in tests/live/delivery/test_paging.py.
