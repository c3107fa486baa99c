# A server that joined its lanes in two steps heard no leader in some

Found by an independent test of healing, after the old-disk test in `test_moving.py` had failed CI. That test failed 10 times in 70.

**How it showed.** Three of seven machines lost power and returned 25 s apart. The first was let into its lanes by two reloads. Its replicas of four lanes stayed
behind, and its requests for votes unseated their leaders every few seconds. `status` never passed.

**Cause.** A reload tells only one peer of new subjects, so the routes must be made afresh. We flipped their compression between `off` and `accept` for that, and
believed that either direction did it. Only `off` to `accept` does: a route always settles on `off`, and the server skips routes that have the new mode already.
So every second admission left the peers ignorant. In the test, the keeper and the rig both flipped, and two flips cancelled before the server read either.

**Cure.** An admission is a state, and no longer a flip. The configuration goes to `off` first, and to `accept` with the new permissions. The mode is also in the
server's metadata, and no step is taken until the server reports the one before. A step can only shrink the withheld set, so a caller with an old ruling does no
harm. The rig still rejoins beside the keeper, on purpose.

**Cost.** A second admission takes one more reload, about a quarter of a second.

**Test.** `test_a_server_that_joins_its_lanes_one_by_one_hears_either_leader_in_each` frees four lanes in turn, with three callers at once. It fails at the second
lane if the step through `off` is left out.
