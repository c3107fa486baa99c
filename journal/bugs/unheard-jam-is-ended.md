# A jam whose receivers dropped out was declared ended

Found by an independent test of the console. 93 of 100 receivers were silenced for 90 s. The event ended, with a firm end in its NOTAM, while the jammer ran for five minutes more.
A second event then opened for it.

**Cause.** An event ended after 90 s with no sign of the attack, and silence is no sign. Events of spoofing did the same.

**Fix.** An end also needs evidence. Without it the event stays open and is `unheard`, and its NOTAM's end stays an estimate. After 30 minutes, when an unheard incident closes too, it ends with `ending: unheard`.

- Of spoofing: more of its last victims were cleared than fell silent. That was too strict without clocks, where clearing 20 of 38 took 259 s, and four runs of four were still `unheard` after 153 s.
  So one that was 100 km out also counts, after 60 messages that are not suspect and have three quarters of its former hearers. A new dispatcher does not know those, and waits for the clearing.
- Of jamming: each renewal saves a quorum, of four fifths of the aircraft in its circle with a fix and half of those without. It falls by at most half in 20 minutes. The jam is calm once more than that are heard there, most with a fix.
  Both are in the alert log, so a new dispatcher goes by them. It ends 60 s later at the soonest.

| rejected on paper | why |
| --- | --- |
| Ask the map of coverage | `score` has none, and an empty sky that is covered shows nothing of a jammer. |
| Any aircraft that regains its fix | So does one that flies out of the jam, towards the receivers that are left. |
| Count the aircraft that fell silent | A new dispatcher has not seen them go. |
| Three aircraft with a fix in the circle | A jammer spares low ones, and those behind it. |
| A notice when it goes unheard | Programs are promised one opening and one ending. |

**Measured** by `benchmarks/endings.py --seeds 1 2`: in 28 runs of seven kinds of world, half of them with that silence for 150 s, each was one event, and ended as `recovered`.

**Cost.** An attack that stops as its last aircraft land or leave earshot now stays open, and `unheard`, until others are heard there or for 30 minutes.
If none of its own aircraft is left when hearing returns, a second event opens.

**What the first version broke.** An independent test of it found five faults, which are cured and have tests in the same file:

- An unheard jam took in a new jammer's victims, with no notice. It now takes in others only along with one of its own.
- A new jam took in spoofing that had been unheard for 24 minutes. Only events that are heard now merge.
- Aircraft that had been spared could make the quorum by themselves. Unless a victim has recovered, more must have a fix than had before. A rise in traffic can still pass for that.
- Aircraft in a hold were reckoned to have flown away. Their track is now used, and their course only if their hearers bear it out.
- A merged event kept the older one's circle.

**Once more.** In one run of tests/cluster/test_story.py, the jam ended as `recovered` with one receiver of 30 left. Its log shows that the circle grew from 154 to 182 km at the last sign, while the quorum stayed that of the old circle.
The quorum is now taken in the new one. And aircraft with a fix had counted on one receiver's word, while those without needed two. Three that one receiver still hears with none now keep it open, unless a victim has recovered.

**Tests changed.** Three had asserted that silence ends an event. They now assert the opposite, or let the aircraft recover. Two that wait for every event to end allow for the 30 minutes.

**Tests.** `test_a_jam_whose_receivers_drop_out_is_unheard_and_not_over` and the next in tests/live/delivery/test_jamming.py, and `test_an_event_that_goes_unheard_carries_on_as_the_same_and_is_given_up_at_last` in test_area_events.py.
