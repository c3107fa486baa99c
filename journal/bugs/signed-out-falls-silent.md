# A console that was signed out fell silent

**Cured.** Found by an independent test of the pages, in a browser. With its token revoked it went on saying "Sound on" and "Clean 250", and never sounded the alarm for not being live.

**Cause.** A refusal stopped the loop that draws, and that loop also ages the picture and sounds alarms. In a hidden tab the loop also ran only after a poll that had succeeded.

**Cure.** The loop never stops. Being signed out is one more reason for not being live, and the refused token is not sent again.

**Test.** The first in tests/live/console/test_watching.py.
