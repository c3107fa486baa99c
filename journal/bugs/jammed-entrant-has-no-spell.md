# An operator was sent the tracks of jammed aircraft that flew into its region, but no spell or notice

An independent test of the clients found it. Eight aircraft lost their fix 4 km before a border. The operator beyond it was sent 590 track points, and had no spell and no event.

**Cause.** A spell's operators came only from its listings, which go by the last fix and the middle of the hearers.

**Fix.** Those who are sent a track point are operators of the spell that it places, and so of its event.

**What is left.** The `no_fix` listings themselves still go as before.

**Test.** `test_an_operator_who_is_sent_only_a_jammed_aircrafts_track_has_its_spell` in tests/live/delivery/test_spells.py.
