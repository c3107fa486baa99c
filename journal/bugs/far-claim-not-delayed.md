# An operator whose region a distant spoof claimed was not told of its delay

**Cured** before any release. Found by an independent test of [the status by place](../status-by-place.md). With two ingest nodes paused, an operator 900 km from the hearers got 30 of an open incident's verdicts over 5 s late, and none of its 65 statuses was `delayed`.

**Cause.** Only places within reach of the missing receivers were said to lack messages. But a verdict also goes to the place that it claims.

**Cure.** Shards remember where each suspect was last heard, and what it claimed, until its incident closes. If the first place lacks messages, so does the second.

**Test.** `test_the_place_that_an_open_incident_claims_lacks_what_its_hearers_do` in tests/live/scoring/test_lacks.py.
