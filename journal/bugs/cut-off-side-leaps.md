# A data centre's return deposed the leaders that it had once had

The benchmark of the whole `world` found it: a dozen lanes lost their leaders at the repair, and ingest nodes refused feeders for some seconds.

**Cause.** While a server is away, each lane leaps to a term that it cannot reach. A keeper did so if any follower was current. With five replicas, two in the cut-off data centre are enough for that, so the lanes that it led leapt there too.
Its keepers then went on hurrying elections that nobody could win, and came back with the higher term. In a staged cut of nine machines, three lanes leapt on the cut-off side.

On the other side, a lane in use with four of its five replicas never rested, and so never leapt.

**Fix.** A lane leaps, and an election is hurried, only with a majority. None then leapt on the cut-off side. While a server is gone, a lane in use rests for 8 s each minute.

At the next whole run's repair, the servers logged 6 deposed leaders, where they had logged 13. That was before the rests.
A cut of 12 s is too short for every lane to leap, and its end still deposed 5 to 11 of 31 lanes' leaders.

**Tests.** `test_a_lane_leaps_only_on_the_side_that_has_its_majority`, `test_no_election_is_hurried_until_it_could_be_won` and `test_a_lane_in_use_with_four_of_five_replicas_gets_a_rest_in_which_to_leap`, in tests/storage/log.
