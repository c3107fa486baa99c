# An aircraft that came back was counted where it had been lost

Found by an independent test of area events. An aircraft regained its fix after 200 s, and its spell gave the place where it was struck as that of its recovery: 38 to 46 km out, with a radius of 0.3 km.
Victims that came back far outside a jammed area also passed for aircraft that had crossed it unharmed, and ended its event.

**Cause.** The census counts an aircraft at its first position in each period, before any verdict on it, and so took the last believed place however old.

**Fix.** That place must be under 10 s old, and from after the aircraft was last listed as having no fix.

Test: the last of tests/core/engine/test_tracks.py.
