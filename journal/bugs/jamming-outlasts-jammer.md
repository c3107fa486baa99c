# Aircraft that never regained their fix kept an event open after the jammer stopped

Found by an independent test of what pilots have reported elsewhere. Six of 12 struck aircraft never got their fix back. The event was open 903 s after the jammer stopped, with the nearest of them 195 km away.

**Cause.** Its aircraft counted up to 400 km outside the circle, and were tested as a crowd wherever they had got to.

**Fix.** They no longer renew it once fewer than three have yet to fly its width, at least three are in its circle with a fix, and one of its own has recovered. Nor can they open another.
Its circle now shrinks only when it gains an aircraft. Before, it closed round the last few to recover.

**Why not sooner.** Until an aircraft has flown the event's width, it may be in reach of a jammer that spares some. And if no victim at all has recovered, nothing shows that the jammer is off, or where its reach ends.
The event then goes on, which is the safe answer. So its end can still be some minutes late.

**Tests.** `test_aircraft_that_never_get_their_fix_back_do_not_carry_an_event_away` and the next, in tests/live/delivery/test_jamming.py.
