# Worlds of mixed faults still break a promise now and then

**Open.** Found by `python -m benchmarks.mixed_faults 20001 20600`, after [counting and proof](../counting-and-proof.md). That entry has the table. None of these was traced.

| breach | of 5.6 million messages | seeds to start from |
| --- | --- | --- |
| a verdict fewer than one counter shows | 10, in ten worlds | 20089, 20114, 11003 |
| a second `seq`, only where counters step | 22 | 20252, 20137 |
| against both orders | 34, all but one where counters step | 20252, 20485 |
| a wrong `after_seq` | 20 | 20137, 20528 |
| repeated bytes with no counter, and no verdict for 2 s | 3,433 copies | 20132, 20012 |

In the four cases of the last kind that we read, on other seeds, the bytes were a loop's and its hearers redialled. That fits [a loop that no connection has shown](wobbling-repeats-unjudged.md).
A suspect for the first kind is a hearer that the ring of marks has forgotten, or a seventeenth prompt one.

Test: `test_a_hearer_of_two_laps_gets_two_verdicts_in_a_world_of_mixed_faults` in tests/core/engine/test_mixed_remains.py is expected to fail.
