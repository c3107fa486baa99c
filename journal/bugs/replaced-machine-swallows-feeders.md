# A machine that was replaced while it was only cut off kept its feeders

Cured. Found by an independent test of administration.

**How it showed.** One of three machines lost its links, and was replaced. When the links returned it took feeders again, and could record nothing. In a minute 3,605 of 7,210 receptions were lost, while `status` passed.

**Cause.** A machine that storage refused did fetch the layout, but ended only if its name was missing. A replacement has the same name, and may have the same address.

**Fix.** A machine ends once any other shows it a later layout that lacks its address or its key. An unfinished rotation is excepted, since running that again may let the key back in.
The special loop for removed machines is gone: [every call compares layouts](old-copy-runs-own-cluster.md).

**Test.** `test_a_machine_that_was_replaced_while_it_ran_ends_even_at_the_same_address` in tests/cluster/test_old_folders.py.
