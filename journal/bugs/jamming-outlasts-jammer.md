# Aircraft that never regained their fix kept an event open after the jammer stopped

Found by an independent test of what pilots have reported elsewhere. Six of 12 struck aircraft never got their fix back. The event was open 903 s after the jammer stopped, with the nearest of them 195 km away.

**Cause.** Its aircraft counted up to 400 km outside the circle, and were tested as a crowd wherever they had got to.

**Fix.** They no longer renew it once fewer than three have yet to fly its width, at least three are in its circle with a fix, and one of its own has recovered. Nor can they open another.
Its circle now shrinks only when it gains an aircraft. Before, it closed round the last few to recover.

**Why not sooner.** Until an aircraft has flown the event's width, it may be in reach of a jammer that spares some. And if no victim at all has recovered, nothing shows that the jammer is off, or where its reach ends.
The event then goes on, which is the safe answer.

**Its end was still misdated,** by those minutes. Now, when several aircraft in its circle recover within 5 s, and none loses its fix or recovers there afterwards, that time is saved with the jam. It becomes the event's end once the rest have left.
In the first case the event, the report and the NOTAM now end 1.4 s after the jammer stopped.

**Limit.** The notice still comes 290 s after it, where 88 s do if all recover. Until the rest have left, a jammer that has only weakened gives the same receptions, and staying open is safe in both.
`test_a_jammer_that_frees_half_at_once_may_have_stopped_or_only_weakened` stages the two.

**It came back,** at 470 s, once events were built on spells: a victim counted until it was 100 km outside a circle of 70 km. It now counts for half a radius at most, and the notice comes after 201 s.

**Tests.** `test_victims_that_fly_on_without_a_fix_do_not_hold_a_small_event_open` in tests/live/delivery/test_one_source.py, and `test_aircraft_that_never_get_their_fix_back_do_not_carry_an_event_away` and the next, in tests/live/delivery/test_jamming.py.
