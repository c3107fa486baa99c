# `rescore` and exports by area overlooked what was judged over ten minutes late

Found by an independent test of long cuts. After an outage of 11 minutes, `rescore` of 40 s inside it said that 1,338 messages had no stored verdict, and called three incidents new. The cluster had judged and alerted them all at the repair.

**Cause.** It looked for stored results only until ten minutes after the period. `export receptions` had the same bound when it asked which aircraft were in an area, so it left those receptions out.

**Cure.** Both look for verdicts with no such bound, which costs little, since the archive's parts are chosen by when their messages were sent. Alerts are read for as long as a second look can still open one.

**Test.** `test_verdicts_that_came_an_hour_late_are_found_by_when_their_messages_were_sent`, in tests/history/archive/test_selecting.py. The bound on alerts has no test.
