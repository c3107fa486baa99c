# A sifted backlog joined or invented spells of no fix

Found by an independent test of cuts with two connections. 24ade7bd has it too.

**How it showed.** After a cut, stored spells were rewritten, though survivors had heard everything live. Two jams of 10 s became one of 29 s, over ten clean verdicts. An aircraft with one frame in ten of type 0 got a spell that it had not had.

**Cause.** [Sifting](../asking-for-receipts.md) drops a backlog's positions, and leaves the other frames of aircraft that gave none. core/engine/tracking/belated.py took a connection's stream as complete, so with the good signs gone the bad ones joined. A spare connection's late frames are recorded in the same way.

**Fix.** The bad signs now carry their own proof. Intake, which alone sees a feed's whole stream, marks the first one that follows a position within 5 s, and a run ends there. It uses a bit that such frames did not use, so earlier releases pass over it.

| not chosen | why |
| --- | --- |
| Leave such frames unjudged for 10 s after a dropped position. | It needs state in both sifters. And where each node has dropped some positions, neither judges the frames. |
| Keep the dropped positions of ailing aircraft, unjudged. | A position and the bad sign after it can be in different parcels. |
| Have receipts cover those frames. | Each node picks them by a table of its own, so two nodes' runs differ. |

**The check showed a second bug,** which needs no sifting. A loss of 0.6 s that three feeds brought late was a spell, though one that is heard at once must last 3 s. Six of those once opened an event after a repair. A dated stretch must now last 3 s too.

**Cost.** Intake keeps 120 bytes for each aircraft of each feed, where it kept 112. A feed that hears nothing of an aircraft for the first 5 s of a loss can still join two that are under 10 s apart.

**Test.** `test_the_same_spells_come_at_once_in_a_backlog_and_with_its_positions_sifted_out` in tests/live/delivery/test_backlogs.py, which passed on 60 seeds. It replaces an expected failure that asked for the first of the cures above.
