# With a hundred aircraft on one address, a stall gave some messages a second verdict

**Cured** before any release. Found by an independent test of [the bounds on one address](../bounding-one-address.md): 40 of 2,081 messages got a further, late verdict, where 0.6 gave none until 200 aircraft.

**Cause.** By reading, an aircraft's pages of history hold a fifth less than they did, under the same cap.

**Cure.** The cap is a third higher, and the case now gives none.

**Test.** It has none of its own yet.
