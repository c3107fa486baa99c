# After a cut of ten minutes, a quarter of its messages get a second, late verdict

**Open.** The manual states it as a limit, but the target allows no doubled verdict through such a cut, and it has become far more common.

In the whole `world` at 070f97ff (seed 60004), 57,171 of the 220,000 timed messages that were sent during the cut got a second verdict. At c794dec1 there were 2,270.
Every one was a late `insufficient_coverage` with no `seq`, and came 607 to 1,047 s after its message. The first verdicts were right, and no incident came of it.

The engine remembers a message for ten minutes. A returned ingest node sends its backlog oldest first, so after a cut of that length every copy is older.
It drops the copies for which it has a survivor's receipt, but one that it keeps is enough, and a message has 19 to 300.

We did not trace why so many are kept now, and we did not keep their receptions. One lead is that a copy which was read 0.15 s before the recorded one is [kept on purpose](../spares.md#after-a-cut), and the survivors were busy.

Not tried: giving no verdict to a copy that is too old to be recognised, if another node recorded its receiver at that time; or remembering messages for as long as any log is held back.

Test, expected to fail: `test_copies_that_waited_out_a_cut_of_ten_minutes_get_no_verdict_of_their_own`, in tests/core/engine/test_open_bugs.py.
