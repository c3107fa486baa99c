# One operator's burst of requests made another's stream silent and late

**Cured.** Found by an independent test of limits. 100 displays asked for `/v1/traffic` at once, with 9,000 aircraft. The gateway grew by 2.4 GB, and another stream was silent for 2.1 s.

**Cause.** Each request fetched its own ten seconds of ticks, and encoded its own answer. The list of current incidents and the airspace were alike, and searches shared one thread in order of arrival.

**Cure.** Operators take turns at all of these. Requests that wait for the same path share one answer, which is begun only after each of them came. A cache with a lifetime would have been simpler, but could show an incident without a mark that had just been saved. A plain queue would have made the hundredth display wait for 99 answers.

The same reading found three more in the gateway. An error in the count of receivers ended it. A question that ran out of memory deleted a sound index, and a step that could not be indexed had it rebuilt without end. The first is now only logged, the second gets 503 once the index has been audited, and the third is named in `status` after one rebuilding. Past regions are now built off the event loop.

An event's details and report still read every spell that it has had, though in their operator's own turn: see [event-reads-every-spell](event-reads-every-spell.md).

**Test.** tests/live/gateway/test_queues.py, and the last in test_census.py.
