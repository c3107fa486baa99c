# After two area events merge, the counts of both are wrong

Open. An independent test of the API and the console found it.

**Promise.** `incident_count` and `aircraft_count` are an event's, in all regions.

**Trigger.** Five aircraft are sent to one place and three to another. One of the three is cleared, and then the other two are sent to the first place.

**Got.** The event that goes on lists 8 incidents, and counts 7. The merged one counts 3 incidents of 8 aircraft. In a
longer run, the console said "114 listed here, of 113 in all regions" of one event, and "3 listed here, of 89 in all regions" of another.

**Cause.** `AreaEvents.enrol` counts only the open incidents that move, while the history gives the heir all of the merged event's.
And `describe` takes a merged event's `aircraft_count` from its heir's members too, but not its `incident_count`.

**Control.** With no merge, each event's list and counts agree.

`tests/finds/field/merged-events-miscount.py` shows it.
