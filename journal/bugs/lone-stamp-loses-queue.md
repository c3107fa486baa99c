# A timestamp that is too high can cost a queued feed part of its lag

Found by an independent test of [the handling of steps](../order-by-proof.md), which brought it in. Six of eight feeds fall 20 s behind, and 1 stamp in 500 is too high.

**Cause.** The next true frame seemed a step back, and kept the false frame's lag.

**Fix.** A counter that only returns from a leap of the last 5 s has not gone back.

| dated over 1 s out | 63459941 | with the fault | with that fix |
| --- | --- | --- | --- |
| 3 s too high, two worlds | 10 and 4 | 2,872 and 1,502 | 173 and 108 |
| 1 s too high | 20 | 1,852 | 9 |
| one feed, once | 1 | 224 | 1 |

**Second cause.** A false frame that seemed prompt still raised `newest`, emptied the queue's record, and could lower the floor.

**A second fix, which we undid.** In eeafe160, intake keeps all three as they were before a leap, and takes them back if the counter returns.
That test's script is lost, and our rebuilt worlds hardly showed the fault: 10 misdated before, and 5 after. So we ran intake alone, on 60 fresh streams a cell, with queues of 0 to 20 s,
errors of 0.5 to 20 s and flushes of up to 1.5 s. Each cell has the true frames dated over 1 s out at 52931e26; after.

| aircraft heard | frames | no wrong stamp | ten lone ones | three bursts of three | a true step back |
| --- | --- | --- | --- | --- | --- |
| 25 | 210,120 | 0; 0 | 66,333; 872 | 44,398; 28 | 5,619; 5,619 |
| 4 | 33,540 | 1,959; 1,959 | 8,197; 3,892 | 5,699; 2,360 | 2,617; 2,617 |
| 1 | 7,800 | 1,379; 1,379 | 2,181; 2,146 | 1,990; 1,918 | 1,590; 1,590 |

Stragglers and steps forward were dated as before.

**What failed.** Undoing only a leap that shortened a standing queue left 18,417 of 47,864. Undoing any leap of 0.3 s took true steps for returns: 3,006 misdated with four aircraft, against 2,157.

So a leap must be four times the feed's usual gap between frames, and a shorter one still costs a quiet feed its lag. The 872 are nearly all of two streams that are flushed every 1.5 s, and are untraced.

**Why it was undone.** An independent test gave feeds that were 1.5 s slow a prompt second connection, which is plain use. In two worlds 127 pairs were misordered and 63 messages judged twice. Without the fix, none is.
The slow connection's next frame probably passes for a return. 
**The cure.** Nothing is undone. A frame that seems prompt, straight after one that was queued, is dated by the floor and changes nothing else. Only a second such frame ends the queue.
A prompt second path is believed one frame later than before. A burst of stamps that are all too high by just the queue still ends it, as does a queue that drains just before its counter steps back: the bytes are the same.
Either way the next frames are dated too late, which is the safe side, until the counter is coupled again.

Test: `test_stamps_that_are_too_high_cost_a_queued_feed_no_other_frames_date` in tests/core/intake/test_long_queues.py.
