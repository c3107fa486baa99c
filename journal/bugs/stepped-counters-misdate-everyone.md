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

**A fault of that cure.** With every feed 6 s behind, two counters that jumped 6 s ahead seemed the sound ones, and moved all other zeros. Arrivals now decide nothing for a feed that is queued.
Going by a counter's last proven copy was tried first, and failed: counters that step alike prove each other.

## The cure

When all step, no tie breaks. The calibrator saw a counter go back only if it fell by 2.5 s between two samples, though intake, which sees every frame, had lifted its floor at once.

| change | why |
| --- | --- |
| A floor that rises past an arrival of the last 5 s is a step (`ties._went_back_s`). | Intake gives up a queue only after it has shown that lag for 5 s. Alone, this took 11,444 to 1. |
| A counter that has moved as far, and still agrees with one that stepped, has stepped too. | A quiet or redialling stream does not show it. Three old bounds are enough to give a level. |
| A stepped counter is not given its old zero again, for a minute. | It would get that only from others whose steps are still unseen. |
| Every receiver has a least share of the samples. | The busiest ones' own shares fell to 0.002, since clocks get their copies through others'. One gave ties 1 copy of 282. |
| A slower connection does not lead just after a step, and a prompt counter that stepped is not put `behind`. | The slower path was still bringing the old run. With the third row's final form, mixed seeds 395 and 385 went from 271 and 35 misdated to 3 and 0. |

The first row of the first table is now 10, as in 2335af33. Those are the frames of the moment before intake has adopted the step.

An independent test of the core then found its twin for steps of 0.4 to 0.5 s: 197 messages had two `seq`s and 6,845 were dated early, against 7 and 11 in 2335af33. This cure gives 7 and 11 there too.

**What failed.** Comparing with the last sample alone missed steps whose first frames had shown as lag: seed 342 misdated 4,147. Two marks, 2 s apart, are kept.
Letting three stepped members void the bounds that give their group's level was far worse, with 1,011 judged twice in 70 worlds against 33. We take it that a slow feed's step, which comes seconds after the others', voided the level again.

Tests: tests/core/learning/radios/test_zeros.py, and seeds 385 and 395 in tests/core/engine/test_mixed_faults.py.
