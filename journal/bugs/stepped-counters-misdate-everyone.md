# Counters that step back alike get every verdict dated early

Found by an independent test of the engine. It is a regression. Eight receivers have prompt feeds, and at 100 s of 330 some counters step back.
Of about 16,500 messages, these were dated over 1 s early. No alert was lost or false.

| counters | 2335af33 | de2bbcd2 |
| --- | --- | --- |
| 4 of 8, by 2 s | 10 | 9,923 |
| 3 of 8, by 2 s | 0 | 305 |
| all, by 3 s | 1 | 11,444 |

**Cause, by reading.** Counters that step alike keep their ties to each other, so `ties._share` never upsets them, and blames a sound copy that breaks both
anchors. The sound counters lose their bounds, and `zeros._level` takes the stepped ones' old bounds as the group's level. The sound counters' own floors
never moved, which would tell who stepped. When all step it looks like a queue, and `_STANDS_S` had not lifted that after 230 s.

**Partial fix.** When two copies arrive together and break a tie, `ties._upset_by_arrivals` upsets the counter that has moved against its own arrivals,
if the other has not. The three rows became 165, 0 and 11,444. Two other worlds with 4 of 8 have 13 and 10, and one with 2 of 3 fell from 10,661 to 4.

**Still open.** When all step, no tie breaks, so nothing changed. The 165, which end 17 s after the step, are untraced.

Tests: tests/core/learning/radios/test_zeros.py. The one in which all step is expected to fail.

**A fault of that cure.** With every feed 6 s behind, two counters that jumped 6 s ahead seemed the sound ones, and moved all other zeros. Arrivals now decide nothing for a feed that is queued.
Going by a counter's last proven copy was tried first, and failed: counters that step alike prove each other.
