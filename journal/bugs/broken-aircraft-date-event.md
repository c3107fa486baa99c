# Aircraft that were broken already dated an event minutes early

Found by `benchmarks/interference.py`, in 2 of 197 worlds. A jammer came on at 101 s, and its event was later said to have begun at 0 s. An earlier check of the promises had seen such a start, and had not traced it.

**Cause.** A few aircraft with broken receivers made a standing crowd beside the event, which took them in. Members that began before their source were left out only if they were the fewer of their crowd.

**Fix.** They are always left out if the source was seen to come on.

**Still so.** A small event that is founded late, on a standing crowd, starts with its earliest member. That may be an aircraft's own fault, and nothing shows it.

**Test.** `test_aircraft_that_were_broken_before_a_source_came_on_do_not_date_its_event` in tests/live/delivery/test_sources.py stages such a sky. The two worlds are `inland` 2041 and 2110.
