# One dragged aircraft had a district's clocks forgotten, and honest ones were alerted

Cured. On real timing, one seed of 320 (73274, at f5afc9b5) gave two unconfirmed false incidents, 31 and 108 s after another aircraft's drag was alerted.

**Cause.** Clocks are withheld where misses grow with the ranges, as they do if no counter runs at 12 MHz. That test took a median over 17 differences, and 10 of them were of the dragged aircraft.
Any miss is some share of one aircraft's few ranges. Five sound GPS clocks were forgotten, and learned again ten seconds later from a thin sky, one with ten times its noise. We infer that their errors then passed for growth.
The test also fired twice on honest traffic in that run.

**Wrong guesses.** Three earlier commits did not show it, so we blamed the latest changes, and then the survey's dropping of bent lines. Turning that off changed nothing. The test is older than all of them.

**Cure.** The busiest aircraft has no say, as the two busiest receivers had none. That seed then has no false incident, and all its true positions lie inside their radius, against 87%.

Counters that are all 0.2% fast or 1.7% slow are caught as before. In 40 s from a cold start, 1 of 12 such worlds with 25 receivers gave a clock at some moment, and 8 of 12 with eight receivers. So a thin network can hardly tell.

**Again, by a jam.** With four of 16 aircraft thrown 900 km, half of the differences were theirs, and seven sound clocks were withheld. A test of regions met it. Suspects now have a say only if too few others are left.

Test: tests/core/learning/clocks/test_misscaled.py.
