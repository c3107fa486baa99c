# A link that was cut twice lost what its feeders had sent

Open for busy feeders. Found by an independent test of [the farewell that waits for the path](bug-sent-on-feeder-loses.md), which caused it. It was never released. A machine was unplugged for 18 s, plugged in for 3 s,
and unplugged for 41 s more. 516 of 3,521 receptions were lost, and none before that change.

Between the cuts the node sent its feeders away, and they hung up. Their kernels' next two resends fell in the second cut, and Linux gives up on a closed connection after about 100 s.

| after a cut, send a silent feeder away | one cut of 20 s | the two cuts |
| --- | --- | --- |
| never | 215 lost, as busy feeders' buffers fill | none lost |
| always | none lost | 516 lost |
| **only if it sent over 1 kB/s** | none lost | none lost |

We reason that such a feeder fills Linux's usual send buffer within those 100 s, and then hangs up by itself, so that leaving early costs it nothing more.

An independent check then ran the two cuts with busy feeders. Nine of nine real readsb lost the whole first cut, 1,265 to 3,504 receptions each, where four did before
the farewell. Two of four with a buffer of 2 MB lost it, and none before. We keep the farewell, since one cut is commoner than two. A second connection, or `skywatch feed`, does not depend on it.

Test: `test_a_feeder_whose_buffer_will_not_fill_is_left_to_deliver` in tests/live/ingest/test_farewells.py, whose busy case is expected to fail.
