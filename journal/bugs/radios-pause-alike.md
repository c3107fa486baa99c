# Two busy radios that pause alike pass for two feeds in a queue

**Open.** Found by reasoning, and seen in no simulated world. It is what is left of [unseen steps](unseen-step-passes-for-proof.md).

Two receivers' streams fall silent for 3 s, and then go on 3 s behind, with no gap in their counters. Either both lines have a queue, or both radios stopped sampling for the same 3 s, to within 0.1 s. Skywatch takes it for a queue, and says `sent`. In the second sky that time is 3 s early.

We first took it that no time is safe in both. An independent review pointed out that `arrived` is, in the two skies that the test stages. In the first sky a cut-off node may hold a prompt copy, and `time` [must not be after that](first-arrival-held-back.md). But `arrived` has that limit anyway. For now the likelier sky decides. Queues that many feeds share are the commonest fault that there is, and two radios have nothing in common that could stop both.
Saying `arrived` here too was [built and measured](../two-signs.md).

One counter alone is never believed in this way, and nor are quiet streams, which can hide a step as well.

Test: `test_two_busy_counters_are_believed_though_both_may_have_paused_alike` in tests/core/engine/test_time_basis.py, and an expected failure in test_open_bugs.py.
