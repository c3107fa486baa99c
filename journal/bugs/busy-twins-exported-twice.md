# `export` doubled a busy counterless feed after a pause, a slow takeover or a late redial

Three finds of independent tests of two connections. No bytes repeated in any. All causes are in history/archive/twins.py.

| find | rows doubled | cause | cure |
| --- | --- | --- | --- |
| paused-twin-exported-twice | 342 of 12,690 | A connection that leaves out a write gets 13 other stamps. That was forgiven only if both rows were dated, and none is after a pause. | It is forgiven if both connections were surely open, since one would then have had a repeat twice. |
| slow-takeover-exported-twice | 1,665 of 28,895 | Sequels go by ids, which within a tick need not follow the stream. Unequal sequels voided two equal, whole stamps. | Sequels count only beside a short stamp. |
| slow-twin-redials-exported-twice | 2,669 of 15,989 | Equal stamps proved nothing over 10 s apart, once the prompt connection had closed. | The 10 s grow by as much as one of the receiver's connections is shown to have trailed another. |

**What failed.** Measuring that for each connection left a slow one unmeasured, if the prompt one redialled first.

Tests: `test_nor_does_it_while_the_other_connections_node_is_paused` and the two after it, in tests/history/archive/test_stamps.py.
