# A sifted backlog joins or invents spells of no fix

**Open.** Found by an independent test of cuts with two connections. 24ade7bd has it too.

**How it showed.** After a cut, stored spells were rewritten, though survivors had heard everything live. Two jams of 10 s became one of 29 s, over ten clean verdicts. An aircraft with one frame in ten of type 0 got a spell that it had not had.
With no cut, or with one connection for each receiver, the two jams stayed apart.

**Cause.** [Sifting](../asking-for-receipts.md) drops a backlog's positions, and leaves the other frames of aircraft that gave none. core/engine/tracking/belated.py takes a connection's stream as complete, so with the good signs gone the bad ones join.

**Not yet tried.** Leave those frames unjudged wherever the same receiver's positions had receipts. But a jammed receiver may send no position for a while, and then nothing shows whether the survivor heard it. So receipts may have to cover those frames too.

Test: `test_a_sifted_backlog_does_not_give_bad_signs_without_the_good` in tests/live/ingest/test_second_copies.py is expected to fail.
