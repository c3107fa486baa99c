# While the first name server was dead, the client's streams reached no gateway

**Cured.** Found by an independent test of the clients. After its gateway was killed, `watch` got no alert for 75 s, though the second name server was sound.

**Cause.** A stream's 1.5 s to connect included the look-up, and glibc asks the second server only after 5 s. Each try began a new look-up.

**Cure.** A look-up outlives the try that began it, and the last answer serves if a new one takes over half a second or fails. Leaving the look-up out of the limit would have cost 5 s on every try, and would have left the TLS handshake with a frozen gateway unlimited.

**Test.** `test_a_slow_or_dead_name_server_strands_no_stream` in tests/client/test_client.py.
