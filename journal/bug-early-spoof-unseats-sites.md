# A spoof that is under way at the start gets sound sites set aside

Open. Found by an independent test of the [fix for one-sided traffic](bug-spoof-unseats-sound-sites.md), which needs some honest flying first.

**Promise.** Every well-heard gross spoof has an incident.

**Trigger.** Sixteen sound receivers stand around 51 N, 1 E, and their traffic is to the west. Five of 40 aircraft claim to be 400 km further west from the start, and 27 more jump there within a minute.

**Got.** All 16 are set aside. In three worlds 14, 13 and 11 of the 32 spoofs have an incident. On 4e097ac, which did not look for a [dropped minus sign](bug-dropped-minus-sign.md), all 32 have one.

**Cause.** In `radios/identity.py`, three claims that only a site's mirror image could hear set it aside, unless it is settled. Aircraft in reach of both do not speak for it once anything is against it.

**Control.** The same sky at 10 E has 32 incidents.

Script: tests/finds/verdicts/early-spoof-unseats-sites.py.
