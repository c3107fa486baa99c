# A feeder that knows a message's bytes beforehand takes its verdict

**Limit.** Found by a review of the limits that the manual admitted.

**How it showed.** Six receivers heard an aircraft, and a seventh sent each of 80 messages early. At 1.2 s early, 2 were outvoted, and at 2.2 s, 15. From 6.2 s none was `clean`.
When the 80 were a spoof, it was still alerted within 9 s, but from 6.2 s early only one verdict was `suspect`, and from 15 s `lost` came while the crowd heard it.

**Cause.** The first copy makes the message, which is judged on one receiver's word. The crowd's copies then pass for slow ones of it. A prompt receiver among slow ones sends the same, unless the others' counters are tied to the time by other traffic.

Nobody can foresee an honest aircraft's bytes for long, but a spoofer knows its own.

**Test.** `test_a_feeder_that_sends_the_true_bytes_early_gets_no_true_message_outvoted` in tests/core/engine/test_outvoting.py is expected to fail.
The test before it gives the crowd its zeros, and every true message is then `clean`. Believing a crowd with no zeros is the mistake of [slow feeds](slow-feed-second-seq.md), so we did not try it.

**The two worlds** are now staged, in `test_a_feeder_that_is_ahead_of_a_crowd_with_no_counters_gets_no_second_seq_and_no_alert`, which replaces the expected failure.
Each message has one verdict and nobody is alerted, which is safe in both. With zeros, the crowd's prompt counters [prove another sending](../counting-and-proof.md).

**That answer was not safe in both.** An independent review ran the guess 15 s ahead: verdicts stopped while the crowd went on, and `lost` came 5 s before its last copy. Any live copy now puts off `lost`, and the crowd's copies get a late verdict every 2 s.
See [doubt and silence](../doubt-and-silence.md), and `test_nor_does_it_silence_the_crowd` in tests/core/engine/test_silence.py. If the crowd is believed to be behind, [only `lost` is put off](unproven-feeds-silent.md).
