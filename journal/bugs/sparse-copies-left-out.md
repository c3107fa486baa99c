# On sparse real feeds, a verdict leaves out copies of its own message

**Open**, and a regression. Found by the test that imports LocaRDS. Of its 1,439 messages, 22 now name only two to four of their five copies, with no fault. Each still has one verdict, and none is suspect, but evidence is lost.

**Traced so far.** 21632da6 names all of them. 7f481711 leaves copies out of 26, and c1121871 and later commits out of 22. Three commits changed the engine or intake in that first span: d82fa2bd, 3fef6010, and 7f481711, which brought [the second sign](../two-signs.md).
The cases come in runs, in three of the sets. These feeds are heard only every few seconds, and their counters jump between sets. We guess that two zeros disagree, so that a copy passes for another sending, but have not shown it.

Test: `test_real_locards_messages_decode_to_their_positions_and_none_is_suspect[5]` in tests/offline/importers/test_import.py is expected to fail.
