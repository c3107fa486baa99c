# The stream of gaps said `: ok` while no gap could be found

Found by an independent test of the clients, which paused both calibrators for 30 s.

**Cause.** The stream had the alerts' test of health, which looks at scorers and the dispatcher. Gaps also need a map.

**Fix.** It says `: stalled` once its gateway has had no map for 20 s, the age at which `/v1/coverage` becomes unknown. The client then tries other gateways, and warns.

**Test.** `test_only_the_stream_of_gaps_stalls_while_no_map_is_made` in tests/live/gateway/test_coverage.py.
