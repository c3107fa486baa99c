# When a counter stepped by a third of a second, messages took a second `seq`

Found by an independent test of the core, with no node failing. Six receivers' counters each stepped once, by 0.32 to 0.35 s, and 20 of 17,712 messages got two verdicts.

**Cause.** Intake takes so small a step back for lag, so the copy's time moves with its counter. The calibrated clocks and the server's time then agreed on two sendings, though both came from that one counter.
The guard against this lapsed once any second witness had joined. And the clocks were compared by one copy, but the times by the message's, which another stepped clock might have given.

**Fix**, in `timings.apart_s`. Both signs must come from the same pair of copies. If the earlier of them seems slow, it takes two such pairs.
Asking for a step of at least 0.4 s, the least between two messages, would have cured only these sizes.

An independent test in `score` still had 40 second `seq`s when clock steps and stalls of the path came together, with times 0.3 s apart. A step forward can hide in a feed's lag.
So an aircraft's first repeat must now be a whole interval after the message, which leaves 2.

**The limit.** A counter steps on by one interval while its copy is that much slower, or its receiver hears a real repeat. Both give the same row, as does a smaller step
for an aircraft that already repeats itself. The safe answer is a spare verdict.

**Repeated bytes.** That limit is of one aircraft's rows. A counter that has stepped is out alike for every aircraft that it hears, which no repeat would be.
With a clock fault a minute (`benchmarks.repeats`, seed 401), 41 frames of 34,690 messages had a verdict too many. With an ingest node cut off too, one pair was out of order. Most came from two receivers:

- One's times were half a second late for 4 s, with no lag to show it. [Half of its spare verdicts are cured](../first-sendings.md#taking-back-most-of-that-price).
- One's counter stepped back 6.5 s, so its prompt copies passed for a backlog from when those aircraft had repeated themselves.
  That is cured: a copy that arrives together with a message's first is of that message, whatever its lag. It leaves 33 of the 41.

**Second fix**, in `repeats._may_be_mistimed`. The calibrator already sees a step in every aircraft, and unties that clock. So an untied clock's copy is no new sending within 0.7 s of one that tied clocks heard.
Nor is a copy that arrives with a message, though its time is far from it. On seeds 401 and 402 each rule alone took 39 frames with a spare verdict to 24 and 27, and both to 12.
Counting steps from 0.7 s, and not from 2.5 s, left 8. With [delays held only for their paths](slower-path-misorders.md) as well, seeds 401 to 404 went from 21 to 3, of 137,000 messages. Merged repeats rose from 86 to 90.

**Open.** [Ties](../one-owner-of-dates.md) cured seed 401. But a counter that steps while its feed is behind keeps its zero until two aircraft that do not repeat
themselves show the step, and loops get spare verdicts meanwhile. [Fewer do now](../remembering-hearers.md). The expected failure is in tests/core/engine/test_mixed_faults.py.

Tests: `test_a_clock_that_steps_back_by_one_interval_gives_no_second_verdict` and `test_a_clock_that_steps_on_adds_a_verdict_only_if_a_repeat_would_read_the_same` in tests/core/engine/test_repeats.py.
The test after those stages the repeat, and checks that both worlds' receptions are equal.

**Third fix.** The aircraft's other messages now [refute such a time](../remembering-hearers.md#counting-every-hearer). Spare repeats in 200 mixed worlds fell from 142 to 28.

**Cure.** With [counting and proof](../counting-and-proof.md), one new hearer's time shows no first repeat, and later ones only if it is further from every known sending than an unseen step.
The answer to the two worlds is now one verdict: `test_a_first_repeat_takes_two_new_hearers_or_an_old_one`.
