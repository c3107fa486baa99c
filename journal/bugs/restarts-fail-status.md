# In a large network, receivers that restarted made `status` fail

Cured. In the whole `world` at 8881da6d, `status` failed 23 of 66 times after a repair, and also with no fault, for connections "yet to reach two machines".

**Cause.** After any change among the ingest nodes, each waits up to 75 s for receivers that feed twice to be on two machines again. About 27 of 60,000 are switched off at any time.
One that came back was seen by its own node a report or two before the other node said so, and passed for one that the change had left exposed. So it was an artefact.
On busy hosts some node misses three reports often, and each time is a change. That much is read from the code and from nodes that did not answer, and was not traced.

**Cure.** A receiver counts once it has fed only one machine for three reports, and only if that began within five reports of the change, or it has never been apart.
One whose own redial puts both connections on one machine is asked to part, and raises the alarm until then.

| share of reports that fail, with 60,000 receivers that restart once in ten hours, and peers' reports one behind | first 5 after a change | the next 30 |
| --- | --- | --- |
| before | 60% | 40% |
| leaving out only those that were off at the change (8ac1930e) | 60% | 2% |
| now (a8bf7f32) | none | none |

That is a model of one node. The whole was not run for it.

**What is left.** A receiver that has given up its second connection for good is waited for again after each change, for 15 s, or 75 s if it is idle. Nothing tells it from one that is slow to dial.
A new pair that lands on one machine fails `status` for up to 15 s, which is true of it.

Tests: tests/live/ingest/test_peers.py.
