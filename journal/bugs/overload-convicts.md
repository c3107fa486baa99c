# A machine that could not carry its load alerted honest aircraft

Open on a cluster. The false alerts are cured offline, by [dating slow feeds' copies](../dating-slow-feeds.md). That this is what the clusters met is not proven, since their alerts were not kept.

**How it showed.** Twice, with the cluster and its simulated feeders on one full machine. At peak, with the feeders 7 to 9 s late, 26 honest aircraft were alerted and 3,093 messages judged twice.
At 0.4 of [world](../world-runs.md), with the feeders on time but dropping 3% of their frames, 2 were alerted and 5,375 judged twice.

**Tried.** Offline, feeds that are all late from a cold start, steadily or by swinging amounts, gave [spare verdicts](slow-feed-second-seq.md) but no incident.
One late connection of two did give false incidents, through a second look. [That is cured](late-second-connection-doubles.md), and both runs came before the cure.

**Reproduced** with 0.4 of `peak` for 190 s, from a cold start and with no second looks. Four groups of receivers start 8 s late. Each by itself stalls for up to 3 s about every 3 s, and then sends at double pace, at most 23 s behind.
Seed 11 alerted 13 honest aircraft, and judged 240,170 of 2.5 million messages twice. Seed 31 alerted 2.
Feeds that are all equally late, drops or redials on prompt feeds, models 30 s old and 80% of samples lost gave no alert.

| cause | seen | cure, besides true dates |
| --- | --- | --- |
| Slower feeds deliver old places alone once the faster have ended. | unconfirmed jumps of 3 to 6 km: 10 of the 13 | While slow feeds lead, a jump along the path is no evidence. |
| A misdated message looks like a jump, which one clock decides. | jumps of 0.7 to 2 km | The same |
| Copies of different sendings of repeated bytes are timed together. | confirmed alerts, 79,917 km out, where delays wander from 0 to 9 s and feeders redial | Only the commonest sending is timed. |

Guards for the last two alone had taken the first scene from 13 alerts to 15.
With true dates and all three guards it had one: a jump that lay just off the path, we infer, since feeds that catch up make an aircraft seem faster than it is.
The path now allows for that, and the scene has no false alert, 21 spare verdicts, and 28 of 34 spoofs alerted, against 29. The wandering scene has none, and 113 spares.

**Open.** Two [starved clusters](../rerunning-old-bugs.md#overload-that-takes-in-the-feeders) with the new dating alerted no honest aircraft. But neither did the one without it, so they do not show the cure.
And they still gave wrong answers, which are not traced. Of 967,442 messages, 676 had a verdict too many, 5 too few, 217 were against both orders, and 1,576 had a wrong `after_seq`. A few suspect verdicts went to the wrong operators.
The last guards came after those runs, and were fitted to the scenes that they are measured on.

Tests: tests/core/engine/test_redating.py holds the cures. No test shows what is open, but `python -m tests.faults local overload-with-feeders --world crowded` did, on shared cores.
