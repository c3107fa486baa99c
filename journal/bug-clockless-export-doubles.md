# A receiver with no counter and two connections was exported twice

Found by an independent check of a cluster's record against every promise. 231 receptions gave 297 rows. Equal rows were sorted by time, and each joined only the
group just before it, so a paused connection's A1 A2 A3 matched one of the other's three.

| option | why not |
| --- | --- |
| The engine logs each duplicate's id | It does not know twins with no counter either, and old archives would need the merge anyway. |
| Pair rows of equal level in order | After a reconnect, a frozen aircraft's new rows would pair with old ones, and be lost. |
| **Line up the two series of levels** | Kept. |

Both connections carry one stream, so an overlap begins where one of them begins and runs until one ends. Times decide where both rows
have one. With no time and a level that never changes, a receiver that moved to a paused node can still have unnamed rows merged with earlier ones.

Tests: tests/history/archive/test_recording.py.
