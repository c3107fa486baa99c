# A spoof that waited in queues was said to have lasted until one of its messages arrived

Found by an independent check of clients' records. Four ended 63 to 89 s too late.

**Cause.** Incidents and spells took a verdict's `time` for a sending, even when it was an arrival.

**Fix.** An incident takes the engine's best estimate of the sending. Spells see only verdicts, so a verdict's row now says in its last spare byte how long the message waited. One that nothing dates prolongs neither.

We did not pass over every `arrived` verdict, since a network without counters has no others.

**What remains.** With no counter, a backlog's first copies pass for prompt. And an incident that an undated message opens has only that arrival to begin with, until a look finds better.

**Test:** `test_a_message_that_is_convicted_as_it_arrives_prolongs_no_spoof` in tests/core/engine/test_hidden_episodes.py.
