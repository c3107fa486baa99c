# Streams hang behind two proxies, and pause on a slow link

**Open.** Known from [our own checks](../stream-status.md#two-proxies). The runbook has three one-line cures for the proxies.

**Two proxies.** A stock nginx removes `X-Accel-Buffering`, so a second one passes on only full buffers of 4 KiB. A stock nginx also asks
in HTTP/1.0, so we padded each write to that size for such requests alone.

| nginx 1.22.1, 5 s of a quiet stream | as it is | padded |
| --- | --- | --- |
| two hops: comments; statuses | 0; 0 | 20; 24 |
| one hop: kB/s of alerts; of verdicts | 0.03; 0.6 | 16; 20 |

It worked, and we [took it out again](padding-holds-up-alerts.md). A gateway cannot tell one hop from two, and behind one the padding
choked a thin line. A sign of life each second needs 4 kB/s at the least, so padding less often only moves that limit. The hang is the
lesser fault: it shows at once, and the client reports it.

So no answer suits both. The request that reaches a gateway is the same after one stock hop as after two. The second hop never sees the one header that would make it flush, and passes on nothing short of 4 KiB.
The answer must be over 4 kB/s for two hops, and under that for a thin line behind one.

**A slow link.** No fix is possible at the gateway. A stream is one ordered connection, so a link that carries nothing for over a second
carries no status either. The client leaves a gateway that is silent for 1.5 s, and statuses
[count the line's queue](slow-link-says-live.md). The 79 resumed streams that waited up to 1.54 s under `: ok` were timed with their
TLS handshakes, and we have not repeated that run.

**Padding on request.** We thought of letting a client ask for padding once a stream has stayed silent. But a frozen gateway is as silent, and on a thin line
that client would then get late alerts under `: ok`. We did not build it. A client that has never been served now says that a proxy may be buffering.
tests/client/test_proxies.py holds that safe answer, and each of the three cures, on two real hops.

Test, expected to fail: `test_a_quiet_stream_passes_a_second_nginx_which_hands_on_only_full_buffers` in `tests/live/gateway/test_streams.py`.
