# The slower connection of a receiver with no counter got repeated bytes judged twice

Found by an independent test of the core, with no fault of the cluster. One of a receiver's two paths had a queue of 1.9 s, and it alone heard four helicopters, with gaps. Some bytes had 37 verdicts for 32 copies, and 45 receptions were exported twice.
With a queue of 4 s, 58 receptions each took two `seq`s.

**Cause.** The engine guessed at such twins by their level, and only within 2.3 s. As it was a guess, a twin that ended 2 s of silence still got a verdict. The export keeps both rows if verdicts name both.

**Fix.** A register now notes each copy's [stream stamp](../stream-stamps.md). A copy whose whole stamp has come on another connection is counted for its own, and gets no verdict by the rule of 2 s.
The level is still the only sign for a connection's first 13 positions, and for the bytes' first sending, which comes before its register.

**Test.** `test_a_slower_connection_with_no_counter_adds_no_verdict_where_stamps_show_its_twins` in tests/core/engine/test_shown.py.
