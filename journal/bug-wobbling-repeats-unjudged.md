# With no counters, bytes that come back with others in between are short of a verdict

Open. Found by an independent test of the core, on 4c47b90, with no fault. It breaks the promise that equal bytes get as many verdicts as one connection shows sendings.

Forty aircraft hover, and their fixes wobble by 6 m. Each of 14 receivers with no counter hears half of the messages. Of 9,159 messages, two runs were 8 and 7 verdicts short.
None was when the fixes stood still, or when the receivers had counters. Frozen or hovering aircraft whose altitude flickers by one step were 12 short in a world of 32,580 messages.

**Likely cause,** from the sendings and the code. Each one missed came within about 3 s of the second or a later sending. History does not keep who heard the first, as with [stalled laps](bug-stalled-laps-unjudged.md),
so each source's count is one too low. Other bytes came between, so the copy has no turn. And `repeats.assign` trusts a source with no counter only once four sendings are known.

`tests/finds/record/wobbling-repeats-unjudged.py` shows it.
