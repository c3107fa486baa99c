# `/v1/traffic` left aircraft out after a reshard

Found by an independent test of the API. While `reshard 3` ran, 9 of 97 answers lacked up to 5 aircraft whose last verdict was 4 to 9 s old, and said `delayed: false`.

The gateway dropped the old shards' ticks as soon as the new ones began. It now keeps them for the 12 s that it keeps any. A gateway that starts just after a reshard reads them from the old logs.

Test: `test_traffic_keeps_what_the_old_shards_judged` in tests/live/gateway/test_resuming.py.
