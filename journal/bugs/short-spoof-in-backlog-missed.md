# A spoof of under 80 km that only backlogs show could be missed

**Open** where no feed has a counter. Cured where they do, by a [second look](../second-look.md). Seen once by an independent test of the core under faults. A machine was paused for 40 s, with all the plain feeders on its node, and spoofs of 7 and 42 km had no incident.

- **Promise:** every well-heard gross spoof has an incident.
- **Trigger:** the spoof begins and ends while its hearers' one connection is stalled. The clocks have moved on by the time that it is judged.

## Three causes

- **A backlog that took its `seq`s was left out of the test of a jump,** since undated frames can decode a zone away. It now counts where two counters agree on a message's time. This was the largest cause.
- **A late message was compared only with the line between two clean ones.** In a gap of a minute that allows 9 km to either side, and anything along it. It is now also compared with the late messages
  just before it, as a live one is with its track. A bad fix and a declared error are excused as they are live.
- **Backlogs that come one after another.** The first gives each message its verdict with one witness, and the message closes before the others come.

We ran the `stalls` case with jumps of 5 to 50 km that last 25 s, and counted those with 20 messages that three receivers heard. One stall in four holds back every feed.

| feeds come back | seeds | spoofs | alerted: before | with late messages compared | and numbered backlogs tested |
| --- | --- | --- | --- | --- | --- |
| within 0.1 s, at 100 times their rate | 500 to 511 | 1,077 | 949 | 986 | **1,058** |
| over 6 s, at 20 times their rate | 500 to 507 | 720 | 569 | 570 | **629** |

No aircraft that was never spoofed had an incident, though each had six mishaps an hour and 2% shared an address. Nor had any in 521 flight-hours of `stalls` with useless clocks.
The benchmark's own grading does not show the gain, since it counts an alert after the spoof's end as a miss, or as false.

**Cost.** Counters that step back together, or a twin, [can look like a leap](backlog-leap-convicts.md).

**Not built:** keeping every thinly heard message of a backlog open for the others. That is hundreds for each aircraft, just when a shard must catch up. Trusting the first backlog alone would let one feeder frame an aircraft.

## The cure

Those tests of late messages have since been deleted. A look judges the span again once its backlogs are all in, however far apart they came.
With nearly all feeds stalled it alerts 527 of 530 spoofs, as many as with no stall.

**What is left.** With no counters it alerted 262 of 529, against 412 with no stall; [the second look's entry](../second-look.md#measured) has later figures. Small jumps are most of that: with `--km 200` on seed 73000 it was 91, against 101.
 An undated backlog that leaps 20 km is also what a feed gives that lost 80 s
of an honest flight. Such messages are `insufficient_coverage`.

**Tests:** in tests/core/engine/test_late.py, from `test_a_short_spoof_that_only_a_backlog_shows_opens_an_incident` on. test_looks_owed.py has the expected failure.
