# A small source that is never seen to come on gets its event late, or none

**Limit.** Five aircraft without a fix among thirty may have broken receivers: up to 15% of real traffic does. So a source that was on before listening began, or that takes its victims one by one among many spared aircraft, needs more of them.
They have spells all the same, and are listed and tracked. [The figures](../spells-and-events.md) say how often this happens.

**Test.** `test_a_few_without_a_fix_from_the_start_may_be_broken_so_they_are_spells_and_no_event` in tests/live/delivery/test_sources.py.
