# Counters that are all 2% slow pass for a growing queue

**Open.** It was seen only in worlds that were made for it, in which every 12 MHz counter has one wrong rate and the lines have queues too.

At 11.8 MHz, 7,025 of 74,410 messages in eight worlds of mixed faults had a false `sent`. At 12.288 MHz, 1,210 had, and three verdicts were spare. With no queues there was none.
With a third of the counters 15% out, eight worlds had one false `sent`, and eight more had one wrong `after_seq`.

**Likely cause,** not traced. `drift.py` knows a wrong rate by its straight line, which a queue bends. Counters at one rate agree with each other, so they keep their zeros while those go stale.
It is [the limit of a young counter](good-clocks-rejected.md) again, but here the answer is not the safe one, which is `arrived`. Like [radios that pause alike](radios-pause-alike.md), it needs counters that are wrong together.

Test, expected to fail: `test_nor_do_they_on_lines_that_queue` in tests/core/engine/test_wrong_rates.py.
