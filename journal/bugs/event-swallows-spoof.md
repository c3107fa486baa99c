# A new spoof vanished under an acknowledged event

Found by an independent test of the console in a browser.

**How it showed.** 25 s after a jam ended, an aircraft there was spoofed to another place. It had no card, and
was listed as sent to a point 750 km from its claim.

**Cause.** Any incident within 200 km of eight of an event's aircraft joined it. Alerts come once a minute, so
the jam still looked alive. The console also dropped an ended event's members from its strip.

**Fix.** Being surrounded counts only where a sign could not have shown: the claim is decoded, the neighbours
share no one place, and either all began small, or none did and this offset is not sharp. The strip lists
every unmarked incident, whatever its event.

**Cost.** `benchmarks/area_events.py` on seed 4242, 300 s each: five kinds of jamming kept all their 272 to 279
incidents in one event under both rules, two of them with useless clocks. A drag-off kept 255 of 256, where it had
kept all.

**A test changed.** One had a sharply placed, unrelated spoof join a burst, which is this bug. Its newcomer
now has no true position.

**What that left** was far more than we had thought. Among 25 unrelated attacks a minute, small spoofs chained into a jam of drags, freezes or small jumps by the burst's 40 s.
The console alarmed only for a member that it could show to differ, by bearing or by distance.

**Second fix.** The burden of proof is reversed, and the rule is in one place, `manners.py`. Most of an event's incidents share a manner: one place, frozen, or one bearing and distance at each time.
One that is known to differ cannot join an event of eight, unless it began within 5 s. A member is listed in `strays`, and alarms, unless it shares the manner, or began with the rest and is not known to differ.

We simulated nine kinds of jam on three fresh seeds, with 120 receivers and 350 aircraft for 300 s, and took each event as acknowledged 5 s after its notice. The old console's rule was rewritten in Python for this.

| | before | after |
| --- | --- | --- |
| of 1,651 unrelated incidents, in the jam's event | 260 | 119 |
| of those, never an alarm | 175 | 9 |
| of the jam's 1,150, in its largest event | 1,134 | 1,133 |
| of those, at some time an alarm | 0 | 25 |

**Wrong guess.** We first read a drag's usual distance off between its members' first and latest alerts. The newest alert always lies beyond those, so 64 of 157 true members alarmed. It now goes by their rate.

**Third fix.** A spoof within 9° and 30% of the event's offset still hid in it. One that began at another time must now come within four times the members' own usual miss, and be placed to a quarter of its offset.
On six more seeds, three of them used to choose the rule, 11 of 3,377 unrelated incidents never alarmed, where 29 had not. It costs alarms for 51 of the jams' own 2,433, where 37 had one.
Holding those that began with the rest to the same rule alarmed 11 more of 1,230 true members. Dropping the allowance for drags that creep off together alarmed a sixth of them.

**Limit.** Eight of the 11 were frozen, or sent to the airport, just as the event's aircraft were. One had the drag's own offset of the time. Two began within 2 s of it, where no clock could place them.
Such an aircraft has the same alerts as one of the event's own, and no answer suits both. It is alerted on every stream, and listed on the event's card, but sounds no second alarm.

**Tests.** `test_a_new_spoof_where_a_jam_was_acknowledged_has_its_own_card` in tests/live/console/test_truth.py. In tests/live/delivery/test_area_events.py,
`test_an_event_does_not_speak_for_another_spoof`, and for the limit `test_a_newcomer_that_is_sent_to_the_events_place_is_taken_for_its_victim`.

## It came back

[Events were rebuilt on spells](../spells-and-events.md), and manners and strays were deleted, since one attack may have several manners and `strays` had flickered. An independent review of the tests showed that a lone spoof in an event's area then often joined it with no alarm, in seven staged cases. A member that was sent elsewhere was silent too.

**Fourth fix: joining and being covered are two questions.** A spell joins by odds, where a miss costs a wrong count. The mark covers it only on evidence, since a miss there hides an attack. `strays.py` compares each member with those that a person has had the chance to see. One that is not like 15% of them for 4 s is a stray, and that is saved.

| why the old strays were wrong | now |
| --- | --- |
| They were decided afresh on each request, so alarms came and went. | A stray is saved, and stays one. |
| Only alerts were read, which come once a minute. A frozen aircraft looked like any other until its second. | The dispatcher follows each suspect's verdicts, so it sees a claim stand still or leap within a second. |
| A drag's size was guessed from its rate. | A member's manner is the whole line of offsets that it has had. |
| A stray had no card. | It has one until it is marked. |

| rejected | why |
| --- | --- |
| Keep out all that is not shown alike | A source with no one manner would lose its later victims from its counts and its report. |
| Lapse the event's mark | The alarm would not name the aircraft, and would sound again for the next. It is done only when most members change at once. |

Six attacks of 75 to 188 alerted aircraft, two of them with useless clocks, each amid 25 unrelated attacks a minute, on one seed:

| | |
| --- | --- |
| unrelated incidents that stayed out; that joined and alarmed; that joined and were covered | 280; 45; 8 |
| the attacks' own that alarmed as strays | 2 of 581 |
| in 49 worlds with physical sources, victims that alarmed as strays | 6 of 938 |

Six of the eight were small offsets that could not be told from the event's own drag or 3 km jump. The other two were jumps of 50 and 100 km with no clocks to place them, amid jumps of 100 km. That is the limit above.

**Tests.** `test_a_different_spoof_in_an_events_area_raises_an_alarm` and the three after it. In tests/live/console/test_jamming.py, the two that end in `alarms_by_itself`.
