# A route was `clear` where another operator's aircraft had just been jammed

**Cured.** Found by an independent test of the connectors. A region was told `affected` for 19 NM of a route, and a fleet `clear` for all of it.

**Cause.** [The circles round an event's farthest victims](route-clear-where-struck.md) came from the list of the asker's own members. That list also has only each aircraft's first spell.

**Cure.** They come from every spell that began in the last hour. Reading all of the event's spells would have been simpler, but a jammer can stay on for months.

**Test.** `test_a_jam_affects_its_stretch_and_is_named_by_its_airspace` in tests/live/gateway/test_route.py asks 7.8 NM from each victim, as an operator that was sent none.
