# Streams hung behind two proxies, and pause on a slow link

Known from [our own checks](stream-status.md#two-proxies), and left to a line in the runbook.

**Two proxies.** A stock nginx removes `X-Accel-Buffering`, so a second one passes on only full buffers. A stock nginx also asks in
HTTP/1.0, so for such requests alone each write is now padded to 4 KiB: with space after an event's JSON, or a field that clients ignore.
A comment could not be the padding, since clients read comments as signs of life.

| nginx 1.22.1, 5 s of a quiet stream | before | now |
| --- | --- | --- |
| two hops: comments; statuses | 0; 0 | 20; 24 |
| one hop: kB/s of alerts; of verdicts | 0.03; 0.6 | 16; 20 |

`proxy_http_version 1.1` in the nginx next to the gateway spares that traffic, but then a second hop needs its own setting again.

**A slow link.** No fix is possible at the gateway. A stream is one ordered connection, so a link that carries nothing for over a second
carries no status either. What can be had is the truth: the client leaves a gateway that is silent for 1.5 s, and statuses
[count the line's queue](bug-slow-link-says-live.md). The 79 resumed streams that waited up to 1.54 s under `: ok` were timed with their
TLS handshakes, and we have not repeated that run.

Test: `test_signs_of_life_pass_a_proxy_that_hands_on_only_full_buffers` in `tests/live/gateway/test_streams.py`.
