# Two faint sources that come on together can share an event

**Limit.** Found by `benchmarks/interference.py`. If two sources come on within 5 s of each other, and each spares most of the aircraft in its reach, a few spared ones between them are no evidence of a gap.
One source that reaches the gap too gives the same bytes, if the receivers there can bear it. Three of 150 worlds had such a pair.

The answer that is safe in both is one event. It holds every victim, its area covers both, and it is announced before anybody can have marked it. Victims that are spoofed in a second way alarm as [strays](event-swallows-spoof.md).

**It was not safe.** In one of those worlds the larger source stopped, its victims' recoveries outweighed the rest, and the event ended while the smaller was on. That is how one event in 150 had ended early.
An event now goes on while hardly any has recovered in some part of its area. Slow receivers are spread among those that recover, and a second source's victims are not.

**Wrong guess.** We first set the remaining victims against all the traffic round them. The slow ones crowd where the first source had struck hardest, which hid the second.

**A second way to end early.** One aircraft in twenty in an event's area was put down to chance. For a faint source with a wide circle, that was all its victims. Those that were struck as it came on now always count, and an unharmed crossing weighs less.

**Since the [one rule](../one-rule-for-events.md),** an event parts when the gap shows, also if that is later. The staged pair that stood for this limit now gets two events: one source that spares all the aircraft in its own middle is possible, but far less likely than two.
The limit remains where the victims mingle, or few aircraft fly between.

**Tests.** In tests/live/delivery/test_sources.py, `test_two_faint_sources_that_come_on_together_are_parted_by_the_clean_traffic_between` and the two after it. `test_two_sources_with_nothing_heard_between_may_be_one` has the two worlds.
