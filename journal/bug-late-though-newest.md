# A message gets a late verdict though no later one has a seq

Open. Found by an independent check of a cluster's record against every promise. 12 of 474,000 did, with no fault. Simulated worlds give about 1 in 33,000.

One way to it: a lone message whose place is behind the track is taken for a late or replayed one, whatever its time says. An honest position can
step back. Numbering it would let one feeder's replays take `seq`s, so nothing was changed. The 12 were not traced.

Test: `test_a_lone_message_that_steps_back_is_not_late_while_no_later_one_has_a_seq` in tests/core/engine/test_late.py, an expected failure.
