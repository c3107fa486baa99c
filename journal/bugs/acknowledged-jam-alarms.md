# An acknowledged jam kept alarming

Fixed. Found by an independent test of the console in a browser. After a drag-off jam's event was acknowledged, the title climbed to (182) as more aircraft
joined. An event's mark covered none of its later members.

**First try: quiet where a sign shows it.** The strip and the title left out a newcomer that is sent to a marked event's one place, or by its one offset, until its spoof resumes
or triples. The card still names it, and the API's marks are unchanged.

**What that left.** A dragged aircraft joins only because it is near the others and began when they did. An unrelated small spoof there looks exactly the same, and
[hiding one](event-swallows-spoof.md) is worse than an alarm. So these still alarmed. Recording by which sign each joined, as we had planned, would not tell them apart either.

The console knows a newcomer's place, time, offset and bearing. In the test each aircraft is dragged its own way, so an unrelated spoof can have all four the same, and no rule can quiet one and not the other.
Where a whole jam is dragged one way, the bearing could tell them apart. We tried that on the alerts of three simulated worlds (seeds 9101 to 9103), in which 150 aircraft are dragged at 20 m/s
among 90 unrelated small spoofs a minute. The rule was given the mean bearing of the jam's true members, which a console would have to estimate.

| quiet within | of 347 jammed newcomers | of 233 unrelated ones that joined |
| --- | --- | --- |
| 0.15 radians | 329 | 10 |
| 0.3 | 344 | 17 |

It would hide the alarm of one unrelated spoof in 23, and each member alarms again at 10 km in any case. So we left it out.

**Fix.** Each member's mark also lapsed as its offset tripled: 16 acknowledgements in 150 s. So the event is now the alarm, and its members raise none. Its mark lapses once when its spoofing
first grows, and once when its jamming begins to spoof. A member that is later sent away from the event's one place alarms by itself.

**Price.** We reversed the judgement above. An unrelated small spoof that joins an acknowledged jam of drag-offs is named on its card and has its own alerts, but does not alarm on the console.

**It came back.** A later independent test saw one member that tripled its offset, just by flying on, lapse the event's mark. Now only jamming that begins to spoof does, and the strip and card say so.
In exchange a member alarms by itself if it [strays](event-swallows-spoof.md).
The test's last step had expected any renewed member to alarm, which is this bug. It now expects quiet, and then an alarm once that member is sent far away.

**Tests.** `test_an_acknowledged_jam_is_quiet_as_more_aircraft_join` in tests/live/console/test_truth.py, and `test_an_event_that_keeps_growing_stays_acknowledged` in test_jamming.py beside it.

**It came back again.** An independent test of the console acknowledged a jam that froze 300 aircraft. 30 of them alarmed as strays, since that was decided afresh on each request, and a false second event opened.
[Events were rebuilt on spells](../spells-and-events.md): membership is saved, and there are no strays. `test_a_mark_covers_later_victims_and_lapses_when_the_source_resumes`, in tests/live/delivery/test_sources.py, holds that.
