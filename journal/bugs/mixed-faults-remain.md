# Worlds of mixed faults still break a promise now and then

**Open** for about one order in 3 million messages, where a queue meets a stalled log. Found by `python -m benchmarks.mixed_faults 20001 20600`, after [counting and proof](../counting-and-proof.md). That entry has the table.

| breach | of 5.6 million messages | seeds to start from |
| --- | --- | --- |
| a verdict fewer than one counter shows | 10, in ten worlds | 20089, 20114, 11003 |
| a second `seq`, only where counters step | 22 | 20252, 20137 |
| against both orders | 34, all but one where counters step | 20252, 20485 |
| a wrong `after_seq` | 20 | 20137, 20528 |
| repeated bytes with no counter, and no verdict for 2 s | 3,433 copies | 20132, 20012 |

In the four cases of the last kind that we read, on other seeds, the bytes were a loop's and its hearers redialled. That fits [a loop that no connection has shown](wobbling-repeats-unjudged.md).
We traced three of the first kind, and had wrongly suspected the ring of marks. In each, a queued feed brought two sendings in one burst, while ingest did not yet take its counter for steady.
`intake/repeats.py` then marked the second as an echo, though the raw counters differed by far more than an echo's do. The engine counts no echo. Untried: comparing raw counters there.

An independent test of a cluster that lost a data centre found no loss, second `seq`, wrong order or wrong `after_seq` in 52,122 messages. Four frames of repeated bytes had one verdict more than sendings.
The one that was traced was a late verdict for a slow copy with no counter. And 25 `arrived` times were up to 5.2 s after a copy that a cut-off node probably held.

An independent review of the tests ran the pinned worlds that the hundred seeds replaced. Four that d751e578 got right now have one or two breaches, and a fifth has three honest messages outvoted. They are kept as expected failures. Two more have times over 1 s out, which may be lawful `arrived` ones. The ceilings of the hundred seeds also let known breaches pass.

**Cure.** [One-sided proofs](../one-sided-proofs.md) has each of those kinds, and the figures on fresh seeds. The ceilings are gone, and the pinned worlds are back.

**What is left.** In seed 50313, a queued lap took its `seq` two places after one that its counter shows to be later. It seems to have got its verdict late, and only the last numbered message's copies are kept to compare it with.
In seed 50394, a copy with no counter and a guessed time followed a later message. Its first copy was stalled, and the only counter that had come had stepped. Neither was traced further.

Tests: tests/core/engine/test_mixed_faults.py, and test_mixed_remains.py, where those two are expected to fail.
