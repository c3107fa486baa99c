# A feed that is steadily seconds behind gave messages a second `seq`

Found by an independent test of detection. Of about 13,000 messages, one feed 20 s behind gave 23 to 46 a second `seq`. Three of six gave 1,600 to 2,000,
and up to 14 false incidents.

**Cause.** Intake measures lag from a feed's own fastest frame, so a standing delay looks like none. A message that the slow feed alone had heard took a `seq`, and then
vouched for its next copy of old bytes.

**Fix**, in `identity/returning.py`. A feed whose delay was never learned is believed only if it alone has been hearing the aircraft. One that brings old bytes while
others claim another place is marked as behind for that aircraft. Messages with two verdicts, of about 12,000, with six receivers:

| | 3 at 20 s | the same, no counters | 3 at 3 s | 5 at 20 s | 3 that fall 6 s behind |
| --- | --- | --- | --- | --- | --- |
| a mark when times collide, until the feed could have caught up | 64 | 1,063 | 33 | 421 | 38 |
| by place, also in history, for ten minutes | 0 | 0 | 7 | 83 | 6 |
| and an unlearned feed must be alone | 0 | 0 | 0 | 53 | 6 |

One or two slow feeds gave none in any of these runs. The rule on history then [silenced loops](looping-spoof-unjudged.md), and was narrowed, which took five slow feeds from 53 to 132.
The run with no counters then had one false incident, which was not traced.

**Second fix.** Feeds that are behind by the same time learn their delays from each other, and where the prompt ones barely hear an aircraft, nothing about that aircraft shows it.
So learning is now told of each mark. A feed that earns one for two aircraft within a second has its age of copies in the model, as `behind_s`, for 20 s more each time and two minutes at most.
Its old bytes are then not believed about any aircraft, unless they are 1.5 times that old. Messages with two verdicts, of 57,700 in four runs (two seeds, with counters and without):

| | 3 at 20 s | 5 at 20 s | 3 at 6 s | 3 at 3 s |
| --- | --- | --- | --- | --- |
| before | 23 | 202 | 12 | 7 |
| after | 0 | 0 | 0 | 0 |

No run had a message without a verdict, or an incident. Two designs were set aside untried. Dating its copies by that age would make every message that it heard late, once it had caught up.
Reporting every dropped copy, and not only the marked ones, would let a loop keep its own hearers disbelieved.

At first this lasted up to ten minutes whatever happened. An independent test found that feeds which had caught up then lost 140 messages of new loops that only they heard.
It now ends within seconds of their copies coming together with a prompt feed's, and that run loses none.

**The limit.** If slow feeds share only one aircraft with prompt ones, and bring it only after those have lost it, their copies are exactly what a replay of its track would give. They are judged as one, since a replay must not pass in silence.
An independent test in `score` also had 150 verdicts too many for looping aircraft with one feed 6 s behind, which was not traced.

**When no feed was ever prompt,** that limit is everywhere. We held 50 feeds 5 to 11 s behind from their first frames, in two honest worlds of 34,000 messages.
All behind together gave 1 to 3 spare verdicts. Each wandering by itself gave 118 and 180, and up to 808 when they also came in bursts. None of 22 such runs had an incident.
In those that we traced, a slow feed had itself brought the last numbered message, so it seemed in step, and one mistake then began a span of recurrence.
These are not all beyond telling, since calibrated clocks show such feeds' delays.
A cluster whose load ran 7 to 9 s late from its start did alert 26 honest aircraft. Its records were not kept, and these runs did not reproduce it.

It can be worse. Steady delays of 0 to 10 s gave 640 spare verdicts in 26,666, and two connections each, swinging between 2 and 16 s, up to 1,903 in 24,857.
[Asking the counters](late-second-connection-doubles.md) hardly helps there. Delays that swung between 5 and 40 s so fast as to reorder a feed's frames, which TCP cannot, more than doubled the verdicts, and left up to 18 frames short.

**Third fix.** Such feeds' copies are now [dated by their counters](../dating-slow-feeds.md). In the worst of five fresh runs, 36,790 spare verdicts in 623,000 became 9.

**Fourth fix,** for feeds with no counter that are known to be behind. Their old bytes are no repeat unless something shows it. And their new ones take no `seq` from behind the track,
or soon after a prompt feed's. Seeds 31 to 33, 60,700 messages with no counters. Each cell is steadily 0 to 10 s late; wandering up to 9 s.

| | judged twice | out of order | wrong `after_seq` | late verdicts |
| --- | --- | --- | --- | --- |
| before | 14; 49 | 10; 32 | 58; 4 | 9,392; 4,679 |
| the rule on old bytes alone | 3; 20 | 0; 12 | 61; 6 | 9,588; 4,637 |
| the rule on new ones alone | 9; 55 | 7; 28 | 2; 2 | 12,871; 5,927 |
| both, and [doubting leaps](../doubting-leaps.md) | 4; 12 | 1; 8 | 5; 4 | 13,224; 7,443 |

The first rule also merged 24 true repeats in 86,000 messages when it was applied to feeds with counters, so it is not.
Feeds that all stall for 40 s and keep that delay went from 13 judged twice and 188 wrong `after_seq` to none.

**Open.** Up to 1 in 10,000 are still judged twice, mostly in the seconds before zeros are learned, and 2 in 10,000 with no counters, or 37 in one minute of 120 aircraft if their delays swing by 19 s. Repeated bytes get spare verdicts too, and a few pairs are out of order.
[A zero for every receiver](../one-owner-of-dates.md) has since halved these, and [remembering hearers](../remembering-hearers.md) has cured most of the rest.

Tests: tests/core/engine/test_returning.py, which holds the limit to spare verdicts and no incident, and tests/core/learning/radios/test_zeros.py.
`test_a_replay_that_reads_like_slow_feeds_with_counters_is_judged` checks that both worlds' receptions are equal. They are so only while those feeds' clocks are not calibrated.
With calibrated clocks the same flight gets no spare verdict. What is open is an expected failure in test_mixed_faults.py.

Also open, and not traced: after a cut of ten minutes at [`world`](../world-runs.md#the-third-visit), 8 of 461,000 timed messages got a second, late verdict within ten minutes of their first.

With [every hearer counted](../remembering-hearers.md#counting-every-hearer), 57 of 1,850,070 messages are judged twice, which is no fewer. Many are a loop's bytes that a feed with no counter brings about a lap late.
That part is a limit, whose two worlds are in `test_a_copy_that_is_one_lap_late_is_judged_as_the_lap_that_it_may_be`.

**Cure.** All the rules above were replaced by [counting and proof](../counting-and-proof.md). A slow feed's first copy adds no sending, whatever its time seems to be, unless zeros prove another.
A replay that only new hearers with no zeros bring therefore gets no second verdict: `test_only_zeros_tell_a_replay_to_new_hearers_from_slow_feeds` stages both worlds.
