# The first lap of a replay gets no verdict, if only feeds that may be slow bring it

**Open.** Found by the check `silence` in the worlds of mixed faults. It breaks the promise that bytes get a verdict every 2 s while they are heard.

It takes old bytes that only new hearers bring, on an aircraft that has shown no repeat yet. And those hearers must either have counters with no zero, or no counters on feeds that are new or believed to be behind, or no counters where others' counters heard the aircraft.
Slow feeds send just the same, and far more often. The silence ends as soon as any hearer brings some bytes a second time, so it lasts for one lap at most. The copies do put off `lost`.

**Tried.** A late verdict for every such copy ends it, and judges hundreds of slow copies twice for each silence that it ends. With counters the interface forbids that. Without them it allows it, but three tests of slow feeds forbid it. [Doubt and silence](../doubt-and-silence.md) has the figures.

**Untried.** A replay makes its own hearers seem to be behind. Learning could leave out aircraft whose claims have stopped, so that only a feed that really is slow would be suspected.

**Tests.** Two expected failures in tests/core/engine/test_silence.py.
