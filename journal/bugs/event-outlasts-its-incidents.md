# An event stayed open after its last incident had closed

Found by comparing the code with the promise that an event ends when all its incidents close.

**Cause.** If one aircraft went unheard and another was cleared later, the event was given up 30 minutes after the second, and so up to ten minutes after the first had closed.

**Fix.** An event of spoofing with no open incident ends. Its `ending` is `unheard` if its end was not heard.

**Test.** `test_an_event_ends_when_its_last_incident_is_given_up` in tests/live/delivery/test_area_events.py.
