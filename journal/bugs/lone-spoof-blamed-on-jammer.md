# An unrelated spoof inside a jam was announced as "Jamming has begun to spoof"

Found by an independent test of the console. The aircraft had no card of its own, and the dismissed event alarmed again.

**Cause.** One spoof could join an event that had no other, and so renew it.

**Fix.** That of [spoofer-called-jamming](spoofer-called-jamming.md): one spell does not show a new effect. The spoof alarms by itself.

**Test.** `test_a_lone_spell_of_another_effect_neither_joins_renames_nor_renews` in tests/live/delivery/test_one_source.py.
