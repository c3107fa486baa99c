# A gateway on a slow machine ended its streams every five seconds

**Cured.** Found by a run of the whole `world`, on hosts that lost up to a third of their time. Gateways ended all their streams 209 times, and one did so 85 times. TLS handshakes were a tenth of all gateways' time.

**Cause.** A late gateway on a slow machine sends its clients away, and then rested for 5 s. Clients that knew no other address came straight back, and their handshakes and backlogs kept it late.

**Cure.** It rests for 5 s, then 30, then 120, until it has been on time for 5 s. Sending them off only once would strand a client that came back because the other gateways were briefly away.

**Test.** `test_clients_that_keep_coming_back_are_kept_until_the_gateway_has_been_on_time`, in tests/live/gateway/test_rivals.py.
