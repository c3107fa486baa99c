# At a cold start, a slow group's first zeros can give a late `sent`

Found in one of 600 fresh worlds of mixed faults, seed 50266, and in none of 600 others. Every feed was 4.8 s or more behind from its first frame. For 2 s, 30 verdicts said `sent`, and were 1.1 s later than that shared delay explains.

**Cause.** A few feeds that were slower still were coupled only to each other, and got a first level from their own arrivals. Once they had joined the others, it fell.
Such zeros are *young*, so they show no repeat and no order. But a prompt copy of theirs still gives `sent`.

**Why not `arrived`.** It would be safe. But a group that is alone and prompt sends the same bytes, and 99% of its times must be `sent`. Doubting every first level for 3 s would miss that in any run of under five minutes, by calculation.
A first level is doubted if [one of its own members was ahead of it](../two-signs.md#young-zeros).

**Cure.** Only a small group's new zeros are doubted, for three rounds or until the group is wide. A crowd is wide in its first round or two, so 99% of its times are still `sent`. A lone small group loses 3 s.

Test: `a slow group alone` in tests/core/engine/test_time_basis.py.
