# Two memos of one aircraft can share a key

**Open.** One message of 5.2 million took a second `seq` with no fault, in `detection.py mixed` on seed 5101. Registers have always been kept this way.

**Cause.** A [register](../registers.md) keeps its numbers as memos, whose keys have 24 bits for the address and 40 for a hash. An aircraft with a slow fix had used 3,763 keys, and two were equal.
So a new hearer's count was read from another register's time, and seemed to show a third sending. We replayed that aircraft alone, and watched the two keys meet.

**How often.** By calculation, an aircraft that repeats itself all the time and keeps 13,000 memos has one collision in about 13,000 spans of ten minutes. Not every collision does harm.

**Untried.** A second word of hash in each memo would end it. That changes the checkpoint's layout, and adds to a scorer's largest array.

Test: `test_two_memos_of_one_aircraft_never_share_a_key` in tests/core/engine/test_repeats.py is expected to fail.
