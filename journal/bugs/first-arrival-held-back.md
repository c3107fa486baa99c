# A verdict's `time` can be after a first arrival that the engine has not been given

**Limit.** It is nearly cured for `sent` times. Found by an independent test that compared verdicts with the export: 25 times were after the first exported copy by up to 5.2 s in a cut, 52 by up to 1.3 s in an overload, and 48 by up to 0.06 s in a surge.

**Traced** in 301 worlds of mixed faults, by comparing each time with every recorded copy, and not only with those that the verdict names. The test's own rows were not kept.

| basis | verdicts | after the first arrival | cause |
| --- | --- | --- | --- |
| `sent` | 2,971,639 | 33 | In 32, the time was an arrival less its feed's learned delay, and that is up to 0.14 s out. A faster copy was still on its way. The other was [a false `sent`](step-in-stall-says-sent.md). |
| `arrived` | 265,210 | 4,316 | In every one, the time is the first arrival that the engine had. An earlier copy was in the log of a node that was cut off. |

**The cure for `sent`.** Such a time is now the counter's own, by its zero. With no fault that is at most 0.024 s late in 999 of 1,000 cases, and a zero already lies 0.03 s before its group's earliest arrivals.
In 200 fresh worlds that left 9 of 1.7 million, beside 2,511 `arrived` times. The six that we read were of one counter, and 0.1 to 0.55 s late, in a world whose counters step. A step forward that is shorter than a copy's wait cannot be seen either.

**Why `arrived` cannot be cured.** A copy comes at 12 s, and nothing proves its age. In one sky it was sent at 10 s, and a cut-off node has held a copy since then, so `time` must be 10 s at most.
In the other it was sent at 12 s, and `arrived` says "no later than", so `time` must be 12 s at least. The verdict is due before the node returns. We give 12 s, which is true of the sending in both skies.

| considered | why not |
| --- | --- |
| A revision when the earlier copy comes | Revision 0 would still have the later time. Late verdicts are never revised, and a cut would double the verdicts of every message with no counter. |
| The counter's time, where there is one | That is what `sent` gives, if it has [a second sign](../two-signs.md). Without one it is early after every step back. |
| Waiting for every log | One cut-off node would stop all verdicts. |

Meanwhile the status says `partial`, once the node is 2 s behind. No time is after the arrival of a copy that its verdict names.

Tests: the last two in tests/core/engine/test_time_basis.py, and `postdated` in tests/core/engine/mixtures.py.
