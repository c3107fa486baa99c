# Behind one stock nginx, alerts on a slow line queue behind padding

Open. Rank 2. Found by an independent test of the clients. It came with the padding of 423edd7.

- Promise: with no fault, alerts come within 5 s, and `: stalled` replaces `: ok` if they may be held up.
- Trigger: one nginx with a plain `proxy_pass`, and an operator's line of 64 kbit/s.
- Expected: alerts at once. The stream is 150 bytes a second without padding.
- Got: 10 of 10 alerts came over 5 s late, by up to 36 s after 70 s, and the wait grows. Every comment
  said `ok`.
- Cause: `_padded` in `live/gateway/line.py` makes each write 4 KiB for any HTTP/1.0 request, so four
  comments a second are 16 kB/s, or 1.4 GB a day. The queue is in nginx's socket, where `behind_s` cannot
  see it, and a comment has no time by which the client could date it.
- Fix idea: pad only when asked to, or only a write that holds an alert and one comment a second.
- Runs: showed 2 of 2. The control, with `proxy_http_version 1.1`, passed 1 of 1.
- Script: `tests/finds/clients/padding-holds-up-alerts.py`.
