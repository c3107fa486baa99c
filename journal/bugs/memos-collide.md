# Two memos of one aircraft can share a key

One message of 5.2 million took a second `seq` with no fault, in `detection.py mixed` on seed 5101. Registers have always been kept this way.

**Cause.** A [register](../registers.md) keeps its numbers as memos, whose keys have 24 bits for the address and 40 for a hash. An aircraft with a slow fix had used 3,763 keys, and two were equal.
So a new hearer's count was read from another register's time, and seemed to show a third sending. We replayed that aircraft alone, and watched the two keys meet.

**How often.** By calculation, an aircraft that repeats itself all the time and keeps 13,000 memos has one collision in about 13,000 spans of ten minutes. Not every collision does harm.

At `growth`, where a repeat has 25 hearers, such an aircraft keeps about 30,000, and 1,400 aircraft have slow fixes. That is a collision somewhere every quarter of an hour.

**Cure.** A memo has 16 more bits of hash, which makes that once in two years, or less with the fewer memos below. Its row grows from 16 bytes to 20, and it takes two more in a checkpoint.
To pay for that, a source's two counts now share one memo. A hearer of two sendings leaves three memos, where it left four, and each copy makes two fewer searches of the table.

We found no way to keep six bytes a memo. Random bits do not pack, and coarser times of lapsing would save only four bits.

Test: `test_two_memos_of_one_aircraft_never_share_a_key` in tests/core/engine/test_repeats.py.
