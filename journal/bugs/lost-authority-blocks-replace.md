# With the authority's key lost, a dead machine could be neither replaced nor removed

Found by an independent test of access.

**How it showed.** `machines replace` asked for `credentials authority`, which asked for the dead machine to be replaced or removed. `machines remove` asked for one to be added.

**Cause.** `credentials authority` demanded every machine, though trusting one more authority harms none that misses it.

**Cure.** It goes on with those that answer, and names the others. It can be run again with the same file, and `rotate` gives the authority to all before it waits for `status`.

**Test.** `test_a_dead_machine_is_replaced_though_the_authoritys_key_is_lost`.
