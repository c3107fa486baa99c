# A victim that stayed wrong kept its event open, and widened its NOTAM

Found by an independent test of what happens in real airspace. One of ten victims stayed wrong after the spoofer stopped, and the event was open 15 minutes later, with that aircraft 300 km away.
In another test three such aircraft widened a report's area from 7 to 32 km in two minutes.

**Cause.** An event of spoofing went on while any member was suspect, wherever it was. A report's area held each spoofed flight's last place.

**Fix.** [Events were rebuilt on spells](../spells-and-events.md). The area is where aircraft were struck, and an event ends when others cross it unharmed.

**Test.** `test_a_victim_that_stays_wrong_neither_keeps_its_event_open_nor_widens_it` in tests/live/delivery/test_sources.py.
