# A jam that aircraft entered one by one began late, and lacked its first victims

Found by an independent test of reports, with no fault. 2335af33 does the same.

**How it showed.** Twelve aircraft entered a zone of 40 km, from 20 to 205 s. The event, its report and its NOTAM began at 150 s, and lacked the first three.

**Cause.** An event was dated by the lower quartile of its founders, so that a broken GPS could not date it. Earlier losses were then shut out.

**Fix.** An earlier loss near the circle counts if the aircraft that are as near would have had under one in that time by chance. Taking every earlier loss would date a hub's event by its broken ones.

One that is not counted, or that regained its fix before a crowd formed, is listed just as a passing fault of its own would be.

Tests: the last two of tests/live/delivery/test_jamming.py.
