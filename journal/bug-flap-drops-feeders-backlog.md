# A link that was cut twice lost what its feeders had sent

Found by an independent test of [the farewell that waits for the path](bug-sent-on-feeder-loses.md), which caused it. It was never released. A machine was unplugged for 18 s, plugged in for 3 s,
and unplugged for 41 s more. 516 of 3,521 receptions were lost, and none before that change.

Between the cuts the node sent its feeders away, and they hung up. Their kernels' next two resends fell in the second cut, and Linux gives up on a closed connection after about 100 s.

| after a cut, send a silent feeder away | one cut of 20 s | the two cuts |
| --- | --- | --- |
| never | 215 lost, as busy feeders' buffers fill | none lost |
| always | none lost | 516 lost |
| **only if it sent over 1 kB/s** | none lost | none lost |

We reason that such a feeder fills Linux's usual send buffer within those 100 s, and then hangs up by itself, so that leaving early costs it nothing more. We did not run the two cuts with
busy feeders. One with a much larger buffer, or that blocks and never hangs up, would lose by it.

Test: `test_a_feeder_whose_buffer_will_not_fill_is_left_to_deliver` in tests/live/ingest/test_farewells.py.
