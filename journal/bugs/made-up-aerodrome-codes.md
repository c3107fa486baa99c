# NOTAMs and pages named aerodromes by made-up codes

**Cured,** but for closed aerodromes, which the table does not mark. Found by an independent reading of the airportsdata package.

**Cause.** Where an aerodrome has no ICAO code the table makes one up, such as `_MLH`. And we read only the rows with an IATA code, so a route could not name an air base.

**Cure.** Only four-letter codes are named, and a waypoint is looked up in the whole table.

**Test.** `test_only_real_codes_are_named_and_any_may_be_a_waypoint` in tests/live/airspace/test_real_world.py.
