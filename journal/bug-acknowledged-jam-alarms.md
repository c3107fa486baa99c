# An acknowledged jam keeps alarming

Open for drag-offs. Found by an independent test of the console in a browser. After a drag-off jam's event was acknowledged, the title climbed to (182) as more aircraft
joined. An event's mark covered none of its later members.

**Cured where a sign shows it.** The strip and the title now leave out a newcomer that is sent to a marked event's one place, or by its one offset, until its spoof resumes
or triples. The card still names it, and the API's marks are unchanged.

**What is left.** A dragged aircraft joins only because it is near the others and began when they did. An unrelated small spoof there looks exactly the same, and
[hiding one](bug-event-swallows-spoof.md) is worse than an alarm. So these still alarm. Recording by which sign each joined, as we had planned, would not tell them apart either.

The console knows a newcomer's place, time, offset and bearing. In the test each aircraft is dragged its own way, so an unrelated spoof can have all four the same, and no rule can quiet one and not the other.
Where a whole jam is dragged one way, the bearing could tell them apart. We have not tried that: an offset that has only just been noticed gives a rough bearing, and each member alarms again at 10 km in any case.

Test: `test_an_acknowledged_jam_is_quiet_as_more_aircraft_join` in tests/live/console/test_truth.py. Its drag-off is expected to fail.
