# A second look lost its clocks to a step that was still to come

Found by tests/cluster/test_second_look.py, which alerted three spoofs of four in nine runs of nine. The cure for [stepped counters](stepped-counters-hide-spoofs.md) caused it.

**Cause.** The clock calibrator now gives up a line when the model shows a new run of its counter. A look goes over the past with today's model, so it gave lines up for runs that began after its own time, and waited until then.

**A wrong guess.** That a look's model has too short a queue to date its backlog. Lifting that limit changed nothing.

**Fix.** Only a run that has begun counts. We did not trace why a thaw shows a new run at all, as no counter steps in that test.

**Test.** That one.
