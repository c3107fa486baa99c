# Counters that step unseen in a queue can give a false `sent`

Cured, but for [radios that pause alike](radios-pause-alike.md). Found in fresh worlds of mixed faults. It needs feeds that are seconds behind, and a counter that steps. Nearly all the cases are of many counters that go back alike, by 1 to 6 s.

**Cause.** A quiet stream does not show a step back that is shorter than the gap between its frames. It passes for a longer queue. Other counters would disagree with it, but not if they have stepped alike.
Until enough of those are seen to go back, two of them agree on a time that is early by the step. In seed 10485 that is 38 verdicts, and in seed 10191, whose step is only 1.1 s, 376.

**Which signs hold.** We recorded the signs behind each `sent` in 68 worlds, nearly all with steps, and 4 with no fault.

| sign | verdicts | false |
| --- | --- | --- |
| a prompt copy | 464,650 | 0 |
| two counters, one of them on an unbroken connection | 16,631 | 0 |
| one counter on an unbroken connection | 34,824 | 2 |
| a place, with no such connection | 32,648 | 12 |

The two had jumped forward in a queue, and their places were 8 s earlier, which had not counted against them. The twelve were reckoned from a neighbour whose own time was unproven, or were 0.5 s off. Both are cured in `proofs.bears_out`.
Those seeds shaped the rule. Later ones, such as the two above, still broke it. We did not record their signs, but only a prompt copy cannot be wrong in this way.

**Fix.** Ingest marks the copies that waited in a stream with gaps, and those are not unbroken. One counter alone needs a place as well. [Two signs](../two-signs.md) has the rules that we compared.

Test: seeds 10485, 10191, 20539 and 20546 in tests/core/engine/test_mixed_faults.py.
