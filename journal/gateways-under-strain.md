# Gateways under strain

**Problem.** In the whole `world`, gateways took 5.2 cores with no fault and 7.9 in a cut. After the repair some never caught up, and in a later run the dispatcher filled its core too.
[The earlier work](gateway-cost.md) had profiled neither the cut nor a gateway that is full.

The figures are from `benchmarks.delivery` with `world`'s load over 18 gateways, and with 12 track points and two lost aircraft added to each tick.
That is one gateway with 55 verdict streams and 55 alert streams. The EPYC was busy with other work, so old and new ran side by side. **None is from the whole `world`.**

## A cut

The 2.7 further cores were the six gateways that were cut off. Each ended its streams at once, as it should, and clients that had no other address came back after 0.2 s. Half to three quarters of those gateways' time was handshakes.

The client now rests for a tenth of the outage, up to 2 s, after trying every address. With storage killed for 22 s, the gateway took **0.28 of a core, against 0.75**. That is one run, in which the old clients filled their own core.
It costs up to 2 s after a long outage, and helps only clients that do the same. We did not let the gateway hold new streams instead, since that would delay the clients that have somewhere to go.

A handshake took 2.4 to 3.9 ms, mostly for P-384, which this host's OpenSSL is configured to prefer. That is the administrator's choice, and we left it. Tickets and the certificate's chain made no difference.

## A repair

On the returned gateways, reading the log took 26 to 35% and sending 6 to 24%. In the benchmark it was 12 and 57%. So we gave its gateway two cores that each had a busy loop, and kept the streams away for 50 s, with a worldwide one among them.

| in the next 30 s, one run each | MB read | MB sent | timeouts | its seconds |
| --- | --- | --- | --- | --- |
| before | 2,460 | 390 | 73 | 14.9 |
| ticks are decoded on one other thread | 1,560 | 1,540 | 2 | 21.2 |
| and a stream's pace omits its waits for a turn | 960 | 1,750 | 0 | 17.6 |

Two things fed each other:

- **Reading crowded out sending.** Each turn of the event loop decoded a tick for every shard, but sent only 256 kB. The turns grew so long that clients timed out, and came back to have their pages read again.
- **The convoy waited only for streams that went at twice the speed of the ticks.** On a full gateway none does, so each had the log read for itself. In `test_convoys.py`, twelve such streams had it read 14.6 times, and now under 1.5.

The thread's gain is partly a second core. We did not try the pace without it.

## With no fault

I first took Python's share to be many calls. Much of it is a cold cache: each write of 170 kB passed through six buffers, and the next stream's code had to be fetched again.

| change | by itself |
| --- | --- |
| `Line` frames its own chunks, sets a timer only when it is blocked, and runs as a task apart from aiohttp's handlers. | 0.161 to 0.153 cores |
| All streams are polled before any large write. | 0.153 to 0.144 |
| A share that is one piece is sent whole, with no objects made for it beforehand. Track points are spelled by compiled code, in place of Arrow's 0.3 ms a call. | Sharing out a round fell from 11.0 to 4.6 ms a second, and polling from 32 to 25, in a loop with no sockets. The events' bytes had the same digest. |
| Alert streams share one timer, and their small writes take no second turn. | 17.6 to 11.9 ms a second, in two separate runs |
| A worldwide share is spelled four pieces at a time. | Within the noise. |
| The index makes fewer statements. | 0.48 s to 0.36 and 0.45, for 1,700 alerts and 2,500 spells |
| Writing in slices of 64 kB, to stay in the cache. | 0.122 to 0.128, and nothing with a worldwide stream. Dropped. |

| cores | before | after |
| --- | --- | --- |
| one gateway, twice | 0.141, 0.152 | 0.119, 0.122 |
| with a worldwide stream | 0.311 | 0.277 |
| all current after 10 s away, with that stream | 10.6 s | 8.0 s |

## The dispatcher

`Stretches` compared each run of a backlog with every stretch of its aircraft. A hub has one for each connection, so that was quadratic, and about 40% of a dispatcher that was full.
They are now indexed, and expire from a heap. On made-up runs from 480 connections the same stretches came out in 1.2 s, against 16.1. With a few connections it was 3 to 8 times quicker.
A spell with no other in reach no longer looks at the traffic. We did not time that, or the dispatcher at `peak`.

## What stands in the way

Of the 119 ms a second that such a gateway now takes:

| | ms |
| --- | --- |
| joining, encrypting and sending verdicts | 42 |
| spelling them | 16 |
| Python, to make their events and statuses | 26 |
| asking the shards, and decoding 30 answers | 30 |
| sharing out the rounds | 9 |
| 220 signs of life on alert streams | 12 |

These were timed with a wrapper on each step, and add up to a little more. The first two and the last are over half, and go only with fewer bytes or a native server.

- **A worldwide stream costs 0.16 of a core, live or behind.** A backlog of T seconds takes T·c/(1−c) to send, where c is the share of its thread that live work would take. So on a host where c is over a half, ten minutes still take more than ten.
- **Clients that are themselves slower than twice the ticks still leave the convoy,** and have the log read apart.
