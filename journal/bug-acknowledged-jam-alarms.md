# An acknowledged jam keeps alarming

Open for drag-offs. Found by an independent test of the console in a browser. After a drag-off jam's event was acknowledged, the title climbed to (182) as more aircraft
joined. An event's mark covered none of its later members.

**Cured where a sign shows it.** The strip and the title now leave out a newcomer that is sent to a marked event's one place, or by its one offset, until its spoof resumes
or triples. The card still names it, and the API's marks are unchanged.

**What is left.** A dragged aircraft joins only because it is near the others and began when they did. An unrelated small spoof there looks exactly the same, and
[hiding one](bug-event-swallows-spoof.md) is worse than an alarm. So these still alarm. Recording by which sign each joined, as we had planned, would not tell them apart either.

Test: `test_an_acknowledged_jam_is_quiet_as_more_aircraft_join` in tests/live/console/test_truth.py. Its drag-off is expected to fail.
