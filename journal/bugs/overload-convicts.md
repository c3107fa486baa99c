# A machine that could not carry its load alerted honest aircraft

The false alerts are cured by [dating slow feeds' copies](../dating-slow-feeds.md). That this is what the clusters met is not proven, since their alerts were not kept.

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

**On clusters.** Eight [starved clusters](../starved-clusters.md) have since judged 4.5 million messages, and alerted no honest aircraft. One had 0.4 of `peak`, with its feeders 50 s behind, and judged none of its 1.9 million twice.
Those seeds were fresh, and the guards were not fitted to them. But a smaller cluster without the cure [alerted none either](../rerunning-old-bugs.md#overload-that-takes-in-the-feeders), and the whole of `peak` was not starved again.
What such clusters still get wrong is [dates and order](starved-feeders-misdate.md).

Tests: tests/core/engine/test_redating.py.
