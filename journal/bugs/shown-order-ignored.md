# A message took a `seq` after a later one, though a counter that heard both had shown their order

Found by an independent test with `score`, with no fault. Two counters with no zeros each heard half of a flight, and one was 1.2 s slow. Of 438 messages, 24 were numbered after a later one. Busy skies had it in a cluster's first seconds.

**Cause.** A waiting message was compared only with the last numbered one, and only with the copies that this had at its verdict. The slow receiver's copy joined it afterwards.

**Fix.** Unless its time proves that it follows all, it is compared with every numbered message that is still open, by the copies that each has by then. One that a counter puts earlier gets a late verdict.

**Test.** `test_no_message_takes_a_seq_after_one_that_a_slow_counter_has_put_later` in tests/core/engine/test_shown.py.
