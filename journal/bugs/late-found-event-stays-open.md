# An event that a second look found stayed open, though all its victims were cleared

An independent test of the limits found it. Twenty aircraft were spoofed while their feeds had stalled. Their incidents were cleared, but their spells ended as `unheard`, and so the event did not end.

**Cause.** A spell hears of its aircraft only from verdicts that name its incident. None does before the incident opens, and the time until a look opened it was taken for a silence.

**Fix.** An `opened` alert is evidence that the time since its last false message was no silence (`evidence.of_alert`). Such a spell also counts as one that was learned late, so it joins an event though it is over, and gives that event its end.

**What is left.** The aircraft may really have been unheard in that time. The spell then says `recovered`, where an undisturbed run says `unheard`. A look would have to tell when it next heard the aircraft.

**Tests.** `test_a_spoof_that_is_found_long_after_it_ended_is_not_called_unheard` and `test_episodes_that_were_over_when_found_make_an_event_of_their_own_time`, in tests/live/delivery/test_spells.py.
