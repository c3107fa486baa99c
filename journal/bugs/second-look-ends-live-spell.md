# A past spoof that a second look found ended the spell of the present one

An independent test of the second look's fixes found it. An aircraft was spoofed in a stall, and again afterwards. The look's incident opened and closed beside the open one, whose spell then ended as `unheard` for good.

**Cause.** An aircraft had one newest `spoofed` spell. Any new one took that place and ended the one before, and the open incident's alerts and verdicts then found no spell.

**Fix.** Under [the rule for spells](../one-rule-for-spells.md) each incident has a past of its own, so no incident's evidence touches another's spells.

**Test.** `test_episodes_that_are_over_may_come_in_any_order_beside_one_that_goes_on` in tests/live/delivery/test_spells.py.
