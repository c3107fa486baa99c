# A feed on a choked line gives repeated bytes a verdict too many

Cured where the aircraft's other messages are heard and its address is not shared, and otherwise a limit. Found by our own fault check, where a machine was held to 1 Mbit/s and nine repeated positions had more verdicts than sendings.

**Cause,** from five of those verdicts and the code. The feed had fallen 0.3 to 5 s behind with nothing to show it, so its copy was near no known sending.
Since its receiver had heard the bytes before, that was believed.

**Tried, and undone.** Believing it only if that receiver had lately dated a sending as others did cured the longer delays. But an independent test found that looping aircraft then lost verdicts
after a stall: 16 that one counter showed, against 2. Sparing backlogs, and times far from any known sending, still left 9. A missing verdict is worse than a spare one.

A feed that is late by just one interval has its first copy taken for the second sending, and its second for a third. That is also what three real sendings would give.

The fault check has since seen it 4 s after a paused machine thawed. Once in 433,403 messages, 16 s after two machines restarted, bytes that were sent twice got three `seq`s,
with the second sending's hearers split between two. That was not traced, and may have another cause.

**The two worlds.** A feed brings the first and second sendings late, or the second and a third promptly. The safe answer is the spare verdict.

Test: `test_a_feed_that_brings_both_sendings_late_adds_few_verdicts_and_no_alarm` in tests/core/engine/test_repeats.py. It stages both worlds, and checks that their receptions are equal.

**Cure.** The two worlds differ if the aircraft sent other bytes, or claimed another place, at the time that the slow copy suggests. [That now refutes it](../remembering-hearers.md#counting-every-hearer).
The next test requires no spare verdict from a feed that is 5 s late. What remains in mixed worlds is under [clock steps](clock-step-second-seq.md).
