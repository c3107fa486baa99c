# A spoof that came in one spool after another opened no incident

Open in part. Found by an independent test of feeders: 0 of 8 spoofs were alerted. The first spool's lone copy got the verdict, and later
spools' copies were dropped.

A message that is over 80 km off the clean path now stays open for 18 s after its verdict. The last clean message before it is enough to say where
the path was. On three simulated worlds, which give 21 incidents when all spools come together:

| | incidents |
| --- | --- |
| weigh it at its third witness | 7 |
| again at each further one, and ask less of 16 messages than of 4 | 14 |
| also outvoted messages of a backlog | 18 |
| and number those where the order allows, so that they can be revised | 20 |

An incident needs a `suspect` verdict, and a late one is never revised. So if every message has had a late verdict before the hearers convict, none
opens. Holding one verdict back would cure that, but `partial` would end while it was missing. Spools over 18 s apart are not pooled either.

Tests: tests/core/engine/test_late.py, where the rest is an expected failure.
