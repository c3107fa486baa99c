# With no counters, feeds that flush every few seconds got most verdicts dated early

Found by an independent test of the core. With eight feeds that flush each 3 s, 9,513 of 12,808 verdicts were over 0.3 s early, where 2335af33 had 1,184.

**Cause.** A slow feed's delay is taken from its latest copies, since the first hearer may be slow too. But only a flush's oldest copies are that late, and the newest then dated the message.

**Fix.** The silence before a burst is taken off that delay. In the same world 101 are early, and those over 1 s out fall from 8,079 to 3,012. At 2335af33 they were 2,533.

**Cost.** Late verdicts there rise from 2,006 to 3,559 (2335af33: 3,264). A steadily slow feed that is silent for 2 s is dated late until it has sent for half a second. On 30 worlds of `benchmarks/mixed_faults.py`, misdated messages went from 475 to 476.

**Test.** `test_a_flush_is_no_delay_of_its_newest_copies` in tests/core/learning/radios/test_behind.py.
