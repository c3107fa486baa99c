# Streams hang behind two proxies, and pause on a slow link

Known from [our own checks](../stream-status.md#two-proxies).

**Two proxies.** A stock nginx removes `X-Accel-Buffering`, so a second one passes on only full buffers of 4 KiB. A stock nginx also asks
in HTTP/1.0, so we padded each write to that size for such requests alone.

| nginx 1.22.1, 5 s of a quiet stream | as it is | padded |
| --- | --- | --- |
| two hops: comments; statuses | 0; 0 | 20; 24 |
| one hop: kB/s of alerts; of verdicts | 0.03; 0.6 | 16; 20 |

It worked, and we [took it out again](padding-holds-up-alerts.md). A gateway cannot tell one hop from two, and behind one the padding
choked a thin line. A sign of life each second needs 4 kB/s at the least, so padding less often only moves that limit.

So no answer suits both. The request that reaches a gateway is the same after one stock hop as after two. The second hop never sees the one header that would make it flush, and passes on nothing short of 4 KiB.
The answer must be over 4 kB/s for two hops, and under that for a thin line behind one.

**A slow link.** No fix is possible at the gateway. A stream is one ordered connection, so a link that carries nothing for over a second
carries no status either. The client leaves a gateway that is silent for 1.5 s, and statuses
[count the line's queue](slow-link-says-live.md). The 79 resumed streams that waited up to 1.54 s under `: ok` were timed with their
TLS handshakes, and we have not repeated that run.

**Fix for two proxies.** The first try padded each write, which is three times what is needed. A request in HTTP/1.0 is now topped up to 5.5 kB/s, which fills a buffer in three heartbeats, and fits the 64 kbit/s line that the first try choked.
A busy stream gets none. The padding is an unknown field, since released clients take any comment but `stalled` for a sign of health.

Padding only on request was rejected, since the programs that hang are those that know nothing of it. So the request is for none. Our client makes it, and drops it for one try where it has met silence.

**Cost.** Another program behind one stock nginx needs 44 kbit/s for each stream, or that header. On less it falls behind. Behind two, our client loses 1.5 s at each connection.

**Tests.** tests/client/test_proxies.py, on two real hops, and the last two in tests/live/gateway/test_streams.py.
