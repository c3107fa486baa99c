# A spoof that came in one spool after another opened no incident

Found by an independent test of feeders: 0 of 8 spoofs were alerted. The first spool's lone copy got the verdict, and later
spools' copies were dropped.

A message that is over 80 km off the clean path now stays open for 18 s after its verdict. The last clean message before it is enough to say where
the path was. On three simulated worlds, which give 21 incidents when all spools come together:

| | incidents |
| --- | --- |
| weigh it at its third witness | 7 |
| again at each further one, and ask less of 16 messages than of 4 | 14 |
| also outvoted messages of a backlog | 18 |
| and number those where the order allows, so that they can be revised | 20 |

What was left had every late verdict issued before the hearers convicted, and a late verdict is never revised. Holding one back would end `partial` while it was
missing. So the message is weighed once more as it closes, and an incident then opens in the name of the late verdict that it already has. The test of feeders now alerts 8 of 8.

**Cost.** That alert comes up to 18 s after the first spool, and names a verdict that says `insufficient_coverage`. Spools over 18 s apart are still not pooled.

Tests: tests/core/engine/test_late.py.
