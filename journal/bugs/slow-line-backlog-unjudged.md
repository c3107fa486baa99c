# A backlog from a slow line was taken for a flood

Found by an independent test of feeders. A line carried a fifth of 1,000 copies a second for 70 s, and then recovered.
18,824 of 99,000 messages got no verdict. Credit for a backlog was earned only in silence, and a trickle has none. The
same test saw 2,454 of 23,600 unjudged when a backlog was the first thing that a connection sent.

| option | why not |
| --- | --- |
| Earn credit for all the time that passes | A steady flood gets 2,000 copies a second more, for good. |
| Charge each copy to its counter's time | Not every receiver has a counter, and a forged one would lift every limit. |
| Start every feed with full credit | The simplest flood has 1.2 million copies judged before it is noticed. |
| **Earn what is left unused of 2,000 a second** | See below. |

What a feed does not send is the most that can be queueing, so this pays for any backlog of an honest receiver. A flood
leaves nothing unused, and the tests of floods admit the same numbers as before. For a first backlog, a counter that gains
on the server's clock earns for that time, up to ten minutes in a feed's life.

The cost: a feed that has been honest for ten minutes now has the credit that only a silent one had.

Tests: `test_a_backlog_from_a_line_that_was_only_slow_is_no_flood` and the next, in tests/core/intake/test_feeders.py.

**A first backlog with no counter** had only 20,000 beyond the savings, and the rest was recorded but not judged. Nothing tells it from a flood, so it now takes the same loan without showing a gain.
That gives an attacker nothing, since a forged counter could already claim it. The cost is that a flood with no counter has 1.2 million more copies judged, once in each feed's life,
and is quarantined that much later. The limits for each address stand. `test_a_flood_with_no_counter_passes_for_one_backlog_and_no_more` holds it to that.
