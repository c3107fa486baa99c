# Neighbouring jammers' events merge into one, thousands of kilometres wide

Found by an independent test of limits. 49 jammers, 720 km apart, gave one event of radius 1,799 km, with a source "within 81 km".

**Cause.** Nothing limited the size of a merger, and each made the next easier.

**Fix.** Under the [one rule](../one-rule-for-events.md), two events merge only if one transmitter explains both, and none reaches beyond 570 km. Only a few events are reviewed in each look. No source is stated that cannot reach 85% of the victims.

**Tests.** `test_no_event_is_wider_than_a_transmitter_can_strike` and `test_no_source_is_stated_for_victims_that_no_one_transmitter_reaches` in tests/live/delivery/test_one_source.py.
