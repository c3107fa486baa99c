# A receiver that restarted as it redialled had its verdicts dated days early

Found in worlds of mixed faults. Seed 7059 dated 31 late verdicts 4.9 days early, and seed 6027 was alike.

**Cause.** The calibrator sees a counter go back only within one connection. After a redial it relied on broken couplings, but slow feeds were still bringing messages that the old run had heard, and those bore the old zero out.
One copy of the new run was then set against the old zero. The difference, which is the receiver's uptime, was published as its queue, and the engine believed any lag up to that.

**Cure.** A counter whose zero disagrees with others' on three of its messages in a row [loses its zero and its queue](../voting-on-steps.md). Agreement on an older copy does not count against that, and a copy that disagrees gives no queue.
Until then its copies prove no time, so their verdicts give the first arrival.

Tests: tests/core/learning/radios/test_zeros.py, and both seeds in tests/core/engine/test_mixed_faults.py.
