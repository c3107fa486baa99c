# Streams that are behind, and sheets

**Problem.** After a cut of ten minutes, [some streams never caught up](bugs/streams-never-catch-up.md). And with no fault the gateways took 5.3 to 6.4 cores, against a floor of 1.3.
The aims were regional streams current in 120 s, worldwide ones well inside 600, and half of the steady cost. **The last is missed: it fell by a fifth.**

## What limited them

A run of the whole `world` at 866435e2 counted each returned gateway's bytes and time.

| while it served | read, MB/s | sent, MB/s | cores | of which the main thread |
| --- | --- | --- | --- | --- |
| regional streams, on five machines | 25 to 57 | 50 to 140 | 1.0 to 1.1 | 0.6 to 0.75 |
| only a worldwide one, on three | 15 to 30 | 120 to 270 | 1.0 to 1.1 | 0.85 |

The logs grow by 8 MB/s. I had expected the links to matter, but a gateway took at most 14 MB/s from other data centres: the near replica serves as it is refilled.
So regional streams wait for the decoding of whole logs, and worldwide ones for the main thread.

## The design

**A sheet** is the JSON of some ticks, with a table of who is sent which item. Each verdict is spelled once, in the order of its rows, however many operators and streams are sent it.
One compiled call then writes a stream's events, with their ids. A live round is one sheet for all shards, and is dropped once every stream has sent it. A backlog's sheet is made on a thread.
This replaced a Python call for each stream and tick, and three caches of pieces. [Earlier](gateway-cost.md) we had moved away from spelling into cold memory. But that text was then copied seven times, and a sheet's is gathered once.

| rule | why |
| --- | --- |
| A stream's grade is the quicker of 8 and 2 times the ticks' speed that its client keeps. Only those of one grade and size wait for each other. | At twice the speed, ten minutes take ten. With only the quicker pace, every slower client would have the log read for itself. |
| A stream that makes up for lost time rises again. | At first it never did, so one stall of 4 s had the log read twice to its end. |
| A stream waits only for those that are less far behind it than it is behind the present. | A short backlog then takes at most twice as long as alone. |
| It first waits for company, for 2% of the time that it is behind, and at most 2 s. | One operator's page is 128 ticks, so the first to return ran off alone. One run read 1,800 MB in place of 950. |
| One stream catches up in a turn of the event loop, by operator, and in one turn of eight while live ones have more to send. | A new stream needs one small backlog, so strict priority could keep it out for good. |
| A shard holds 48 MB of sheets, and drops the oldest. A client with 2 s on its way takes one shard at a time. | A budget that reads wait for would let slow clients hold up the rest. A budget for the whole gateway would be too small for many shards. |
| All far reads of a backlog are rationed. | The exception for a gateway that had missed nothing also let through what a busy gateway asked of far replicas. A data centre with no replica now gains only about 2.5-fold at `world`'s size. |

## Figures

Side by side on a busy EPYC, a regional gateway fell from 0.135 cores to 0.107, and one with a worldwide stream from 0.319 to 0.245.

## What did not help

| tried | result |
| --- | --- |
| Asking for a shard's next page only when the last had been sent, to halve the memory. | Regional streams took 16 to 27 s in three runs, and 13 to 17 in two after. The decoder takes the shards' ticks in turn, so all twelve pages probably came together, and nothing overlapped. |
| Two or three threads to decode. | The same or slower, in four pairs of runs. The process stayed at 1.0 to 1.1 cores. |
| Turns of 1 MB in place of 256 kB. | 2.6 against 2.5 ns a byte. |
| `writelines` in place of joining; slices of 32 kB. | Within 4%, either way. |
| Polling all streams before any large write, as we did. | It now costs 6%, since each stream's text gets a buffer of its own. It is gone. |

We did not build a second process. A TLS connection cannot be handed to one, and a thread cannot safely encrypt for the event loop. One that only read and decoded the log would lift the cap of 1.1 cores.
But the returned machines had about one core idle, which their ingest nodes want too.

## What stands in the way

- **Each gateway decodes every tick whole,** to send a tenth to a quarter of it. That takes 1.0 ms a tick in a loop of its own, and two to three times that among a gateway's other work. Only a tick that is stored by place would cure it.
- **The steady cost is flat.** With the verdicts' bytes left unsent, a regional gateway still took 0.087 cores of about 0.107. With no stream at all it takes 0.017, and its alert streams took 0.014.
  Python is still 36% of the samples, and its largest parts are decoding 30 answers a second, asking for them, and 280 polls. Each starts with a cold cache. The kernel, TLS and copying are 41%.
  Half would take a native server, and answers that need no decoding.
