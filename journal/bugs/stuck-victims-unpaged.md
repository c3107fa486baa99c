# Victims that stayed spoofed had no page once their event had ended

**Cured.** Suspected by an independent reading of the paging code.

**Cause.** An event's page stood for its incidents even after it had ended with "It has stopped".

**Cure.** It stands only for those with no suspect verdict [after its end](../paging.md).

**Test.** `test_each_thing_that_needs_a_person_gets_one_page_and_one_end` in tests/live/delivery/test_pager.py.
