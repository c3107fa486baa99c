# One aircraft's own fault turns a spoofer's event into `jamming`

Found by an independent test of a tower's work. It did so in 6 of 6 simulated worlds, and lapsed the mark.

**Cause.** An event's kind went by its first lost fix, though it gathered some spells that were their aircraft's own.

**Fix.** Under the [one rule](../one-rule-for-events.md), spells that would rename an event join only if together they are 20 times likelier to be its source's, given the victims that have not had that effect.
So a spoofer that really costs one of forty aircraft its fix stays `spoofing`, and that spell is in no event. The same bytes come from a fault.

**Test.** `test_a_lone_spell_of_another_effect_neither_joins_renames_nor_renews` in tests/live/delivery/test_one_source.py.
