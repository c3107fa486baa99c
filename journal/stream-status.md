# What a stream says about itself

## `delayed` and `partial`

`delayed` used to count from the slowest ingest log, so one stopped node with no feeders kept every console at "Not live". The
gateway also had to guess when a thawed node's backlog had been judged, from leaps in its times. With late verdicts neither is needed.
A shard reports its watermark and one flag, and the gateway holds the flag for as long as the engine can hold a message.

The limit on lag is 5 s less the longest time from sending to verdict. The engine's first bound was 2.2 s from a message's first
copy. With 2 s of feed delay that no clock shows, that left 0.8 s, and a healthy cluster's lag reaches 0.5 s. So the engine now
waits that long only where a copy's age is known, and states its bound from the sending: 3.25 s. The gateway imports that constant.

With an idle ingest node killed, `partial` came after 2.2 s and `delayed` never did. Stopped cleanly, it took 3.0 and 3.2 s.

Our first version started each stream with an unknown lag, until its backlog arrived. A client that moved between two healthy
gateways was then told `delayed` for a moment. We tried holding the first status back, but a backlog needs statuses all through it.
The gateway now looks the client's place up among its last 12 s of watermarks.

## A gateway that is cut off

It kept its streams open and said `delayed`, and a client that came to it could wait 19 s. It cannot ask whether another gateway does
better, but it need not: it has no majority, so none can do worse. It ends its streams when its servers reach no other and a shard has
been silent for 1 s. The second condition is there because a busy process can miss its probes.

| a new stream gets | for | against |
| --- | --- | --- |
| 503 | Load balancers know it. | A lone survivor looks the same as a gateway that is cut off, so with no majority anywhere no client would get a `status`. A browser's `EventSource` never tries again. |
| **200, one `delayed` status, and the end** | Every kind of client is told the truth and moves on. | |

Three machines in network namespaces, two runs each of dropping both directions, outgoing only, and incoming only: open streams
ended after 0.8 to 1.2 s, new ones within 0.03 s, and an acknowledgement got its 503 in 0.2 s.

## Eighty alert streams from old cursors

Each one bisected the alert log for itself, which took up to 11.6 s, and said `: ok` meanwhile. They now read the gateway's
[index](incident-index.md), and a stream that has been owed alerts for 0.6 s says `: stalled`.

| `python -m benchmarks.resuming alerts`, three runs | until all 80 have their first alerts |
| --- | --- |
| 10,000 alerts, with the gateway's folder | 0.27 to 0.29 s |
| the same, with an empty folder | 2.6 to 3.1 s |

Over TLS, on a gateway that had just been killed and started, with a short log, the slowest of 80 took 0.3 to 0.5 s. With the host at
nearly twice its cores it took 1.2 to 1.5 s; we did not see how much of that was handshakes.

Using the index alone was a mistake: a gateway whose disk is full never builds one. The log is still searched when the index
is slow, but for only two streams at a time.

## Two proxies

Behind two stock nginx hops (1.22.1), a quiet stream gave nothing. The inner one obeys `X-Accel-Buffering: no`, and removes it. The
outer one asks in HTTP/1.0, gets a body with no chunks, and passes on only full buffers.

| setting | heartbeats in 3 s |
| --- | --- |
| one hop | 13 |
| two hops | 0 |
| inner: `proxy_pass_header X-Accel-Buffering` | 14 |
| outer: `proxy_buffering off` | 14 |
| outer: `proxy_http_version 1.1` | 15 |

No header of ours reaches the outer one. Padding each write to 4 KB should work, but would cost every proxied stream 20 kB/s to spare
one line of configuration, so we wrote the line in the runbook.

## The thresholds, as of 0.6

| field of `status` | meaning |
| --- | --- |
| `lag_s` | How far the slowest shard is behind the receivers, counted from what this client has been sent, plus the time that this waits in the gateway's buffers. |
| `delayed` | A verdict may be missing 5 s after its message: `lag_s` is over 1.75 s or unknown, the stream has stalled, or `partial` holds of two machines; with data centres, of two of those. |
| `partial` | An ingest node is out of reach or over 2 s behind, or what it held has not all been judged. It also holds while a machine that took feeders is lost, until that returns or is removed. Messages that only it heard may come late. All others are on time, so this alone does not set `delayed`. |
| `stalled` | This gateway has had nothing new from some shard for 2 s and knows of another that is over 1 s ahead, or is in doubt. Move only then: with `delayed` alone, a move adds work and gains nothing. |

The alerts' comment is `: stalled` if verdicts are `delayed`, the dispatcher is behind or not heard from, the client has waited over 0.6 s for saved alerts, or its line is over 1.75 s behind.
The Python client turns a status that took 2 s longer than the quickest into `delayed`.
