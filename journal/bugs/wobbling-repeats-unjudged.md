# With no counters, bytes that come back with others in between are short of a verdict

**Cured** where it left an aircraft silent, but for [feeds that may be slow](unproven-feeds-silent.md). Found by an independent test of the core, on 4c47b90, with no fault. It broke the earlier promise that equal bytes get as many verdicts as one connection shows sendings.

Forty aircraft hover, and their fixes wobble by 6 m. Each of 14 receivers with no counter hears half of the messages. Of 9,159 messages, two runs were 8 and 7 verdicts short.
None was when the fixes stood still, or when the receivers had counters. Frozen or hovering aircraft whose altitude flickers by one step were 12 short in a world of 32,580 messages.

**Likely cause,** from the sendings and the code. Each one missed came within about 3 s of the second or a later sending. History does not keep who heard the first, as with [stalled laps](stalled-laps-unjudged.md),
so each source's count is one too low. Other bytes came between, so the copy has no turn. And `repeats.assign` trusted a source with no counter only once four sendings are known.

**Fix, in part.** A connection that brings bytes a second time with others in between is now believed. Six worlds like that run were scored with no cluster, with wobbles of 3 to 15 m.
They were 17 verdicts short of what one receiver showed, where they had been 40, and 303 short of what was sent, from 467. None had a verdict too many, even with feeds that stall for up to 1.5 s.

Letting an aircraft count as hovering up to 35 m/s, once it had, changed nothing. The rest were not traced. They may be bytes first sent in a track's first five messages, which get no register.

**Second fix.** Such bytes are now owed [a verdict every 2 s](../counterless-repeats.md), and the copies that lack one fell from 2,394 to 84.
Of two more runs as above, one was no longer short of the earlier promise. In the other, bytes sent three times in 8 s had two verdicts.

**Third fix.** An aircraft's first repeats were not believed if their hearers had brought none of the messages between. Now they are, if the claims have left that place and have just led back to it.
A slow feed's copy of a flight that goes on is never at such a place. See [counting again](../first-sendings.md).

**The limit.** If the claims *jump* back to old bytes, and only new hearers with no counter bring them, feeds that are behind would send the same. Believing those would replay honest tracks and
[open false incidents](slow-feed-second-seq.md), so such bytes keep the one verdict that they had.

Tests: tests/core/engine/test_recurrence.py, and test_returning.py for the slow feeds.

**After that,** with no fault, 7 copies in a thinly heard world with no counters (seed 401) lacked even the verdict every 2 s.
[Counting every hearer](../remembering-hearers.md#counting-every-hearer) did not cure it.

**With [counting and proof](../counting-and-proof.md),** the third fix is gone. Until some connection has brought a lap twice, a new hearer's repeat gets no verdict, since its slow copy would be the same.
`test_with_no_counters_a_first_repeat_that_only_a_new_hearer_brings_gets_no_verdict` stages both worlds.

**Traced.** Of the four copies that were left in seed 401, three came before any source had counted a repeat, and one came 8 s after the last count. One count now opens [the rule of 2 s](../one-sided-proofs.md) for all
that aircraft's bytes, until 10 s later. The test checks from the world's truth that every copy which still lacks a verdict is of the first kind.
We filed this as a limit, and an independent review refused that. A late verdict for each such copy is lawful in both worlds. It is only dear, since it would judge nearly every message twice wherever a feed with no counter is seconds behind.
The expected failure is in tests/core/engine/test_open_bugs.py.

**Cured for a hover.** A timely copy with no counter now gets a late verdict if the claims are still at its place 1.2 s later, to 55 m in a hover and otherwise to 11 m, and its bytes have had none for 2 s. That is safe in both worlds.
Any hovering aircraft's old bytes, wherever they were from, gave 12 spare verdicts in 200 worlds of mixed faults.

**Open** for a loop's first lap, if only new hearers bring it. That is 687 copies in those worlds. We tried a late verdict whenever the track was coming round to the bytes' place.
In five of the worst worlds that took 495 copies to 419, since feeds that are far behind leave no track to go by. It also gave ten spare verdicts on aircraft that repeated nothing, so it was not kept.
The checker counts these copies apart, under a ceiling. test_recurrence.py stages both worlds, and the lap is an expected failure in test_open_bugs.py.

**Last fix.** A first lap's copy gets a late verdict if its aircraft has had none for 2 s: see [doubt and silence](../doubt-and-silence.md). The expected failure passes, and has become a case of the test that stages both worlds.
While the aircraft has other verdicts, such bytes still get none of their own until a lap is counted.
