# A jam that aircraft entered one by one began late, and lacked its first victims

Found by an independent test of reports, with no fault. 2335af33 does the same.

**How it showed.** Twelve aircraft entered a zone of 40 km, from 20 to 205 s. The event, its report and its NOTAM began at 150 s, and lacked the first three.

**Cause.** An event was dated by the lower quartile of its founders, so that a broken GPS could not date it. Earlier losses were then shut out.

**Fix.** An earlier loss near the circle counts if the aircraft that are as near would have had under one in that time by chance. Taking every earlier loss would date a hub's event by its broken ones.

A test of the fix then had one GPS fail four minutes before ten aircraft were jammed at once, and that dated the event. So no earlier loss counts if most founders were struck within 5 s.

One that is not counted, or that regained its fix before a crowd formed, is listed just as a passing fault of its own would be.

Tests: the last three of tests/live/delivery/test_jamming.py.
