# A message gets a late verdict though no later one has a seq

Cured, but for a limit. Found by an independent check of a cluster's record against every promise. 12 of 474,000 did, with no fault. Those were not traced.

One way to it: a lone message whose place is behind the track was taken for a late one, whatever its time said. An honest position can step back. If its time is clearly
later, it is now late only where the numbered messages left room for it. Without "clearly", unsteady feeds had 147 fewer late of 141,000, but 173 more out of order.

Simulated worlds then had 16 in 550,000, mostly on coasts with no clocks. Another way to it was [misdating by intake](good-clocks-rejected.md).

**The limit.** An unsteady feed brings a position that has stepped back, or a slow copy of an earlier message. The safe answer is a late verdict, with no `after_seq`.

Tests: `test_a_lone_message_that_steps_back_is_not_late_while_no_later_one_has_a_seq` and the next, in tests/core/engine/test_late.py.

**Again,** with an independent simulator, with no fault: 8 of 508,000 messages, and 310 of 4.0 million at peak. Those that were looked at had a null `after_seq`.

**Likely cause.** That simulator's records were not kept. But a lone copy whose place was behind the track was late whatever its counter said, and so was one whose time leapt ahead.

**Cure.** With [counting and proof](../counting-and-proof.md), a message whose zero puts it after all that are numbered takes a `seq`, and so does one that follows the last on its own receiver's counter. Its place is asked only if those say nothing.
With no counter it can still be late, since a slow copy would be the same.

Test: `test_a_lone_claim_from_behind_takes_a_seq_if_its_counter_shows_that_it_is_the_newest` in tests/core/engine/test_order.py.
