# Without counters, a spoof that flickers was seldom alerted

**Open** on feeds that come in batches. Found by the [second look's benchmark](../second-look.md). In eight worlds of ours, 80 of 240 spoofs of 1 s in 4 were alerted: they were of 5, 20 and 200 km. With clocks all were.

**Cause.** With no counter a new track needed four paced messages, lest it be an undated backlog, and a flicker has two.

**Fix.** A backlog lies in line with the course. A third excursion running that is over 37 degrees off that line needs no more pacing than a dated one. Now 179 are alerted.

That left a flicker ahead or behind, of under about 80 km.

**Second fix.** A feed keeps its order, so slow feeds can take turns with quick ones, but no feed does with itself. A flicker in line now counts if two of the old track's last hearers have it too.

**What is left.** We filed that as a cure, since the staged flickers were all alerted. But `benchmarks/second_look.py 73000 73002`, with no counters, alerts only 97 of 530, from 69, and 64 under stalls, from 44. Neither had a false incident.
On prompt feeds 60 of 60 well-heard flickers are alerted, and on feeds that are written every 0.3 s, 49. So batching is one cause. The rest is untraced.
tests/core/engine/fingerprint/test_limits.py has those feeds as an expected failure.

**Traced, and a cure refused.** We had guessed that a hurried message begins no leap. In truth, seven of eight missed flickers were taken for a shared address, which lasts ten minutes.
A change of track within 0.3 s is the sign of two transponders, and batches bring messages that close.

We excused such a gap where a well-heard track's own messages had lately come as close, and the address as a whole kept one transponder's pace:

| | without | with |
| --- | --- | --- |
| 60 flickers alerted, on feeds written every 0.3; 0.5; 1 s | 49; 34; 55 | 58; 56; 56 |
| false incidents on 4,500 addresses with [a twin at one height](level-twins-convicted.md) | 39 | 46 |
| on 3,150 fresh ones, after the fix for twins that appear at once | 15 | 18 |

It buys alerts with false incidents, so it was not taken. Untried: asking also that both places have the same hearers.

Test: `test_without_counters_a_spoof_of_one_second_in_four_is_alerted` in tests/core/engine/test_broken_tracks.py. The test after it has the slow feeds.
