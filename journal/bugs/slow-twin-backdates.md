# A slow second connection with no counter backdated its receiver's prompt copies

Found by an independent check of every promise. While other feeds lagged, 132 of 27,403 messages were dated 1 to 7.3 s early, and one had two verdicts.

**Cause.** Only a receiver's first copy of a message measures its delay. But the calibrator's table of messages is by hash, and forgot about 3% in 7 s. The slow copy then passed for the first, and the greatest lateness wins.

**Fix.** Only the connection that brings most first copies is measured. The same run now keeps every promise that it checks.

**Cost.** Up to three copies go unmeasured after a redial.

**Test.** `test_a_slow_second_connection_is_no_delay_of_the_first` in tests/core/learning/radios/test_behind.py.
