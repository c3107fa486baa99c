# With no counters, feeds that had caught up hid a jump

Found by an independent test of the dating fixes. A jump of 8 or 14 km was alerted after 27 s, and not 2, and it was then the true track that was called suspect.

**Cause.** [A new rule](../order-by-proof.md) brought a message forward if its place was further on than its time. Where learned delays were out of date, it moved each message of the old track, and none of the jump's.
We infer that the tracks then seemed to overlap, as two transmitters' do. Switching that rule off found it. We had first suspected the comparison of levels.

**Fix.** A copy's agreement counts only if a sound counter dates it or the message. Both jumps are alerted within 3 s again. Asking only for some counter left the fault where counters are junk.

**Cost.** With that first form, late verdicts rose from 21,845 to 22,043 in 30 worlds of mixed faults, and no wrong answer rose.

**Test.** `test_a_jump_is_seen_while_feeds_that_have_caught_up_are_still_thought_slow` in tests/core/engine/test_witnesses.py.
