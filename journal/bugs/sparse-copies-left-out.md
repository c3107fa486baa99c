# On sparse real feeds, a verdict leaves out copies of its own message

A regression. Found by the test that imports LocaRDS. Of its 1,439 messages, 22 named only two to four of their five copies, with no fault. Each still had one verdict, and none was suspect, but evidence was lost.

**Traced so far.** 21632da6 names all of them. 7f481711 leaves copies out of 26, and c1121871 and later commits out of 22. Three commits changed the engine or intake in that first span: d82fa2bd, 3fef6010, and 7f481711, which brought [the second sign](../two-signs.md).
We guessed that two zeros disagreed. They agreed to 0.02 s.

**Cause.** Between sparse messages a level creeps up, here by 0.2 s. A copy took its zero's time if that was within 0.2 s of its estimate. So the copies of feeds with no learned delay were dated 0.2 s after their own arrival,
and the others kept their estimates. The two kinds then seemed to be of different sendings.

**Cure.** A zero dates no copy after its arrival, less its lag.

Test: `test_real_locards_messages_decode_to_their_positions_and_none_is_suspect` in tests/offline/importers/test_import.py asks for all five copies again.
