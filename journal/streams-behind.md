# Streams that are behind, and sheets

**Problem.** After a cut of ten minutes, [some streams never caught up](bugs/streams-never-catch-up.md). And with no fault the gateways took 5.3 to 6.4 cores, against a floor of 1.3.
The aims were regional streams current in 120 s, worldwide ones well inside 600, and half of the steady cost. **The first and last are missed, and the second is not shown.**

## What limited them

A run of the whole `world` at 866435e2 counted each returned gateway's bytes and time.

| while it served | read, MB/s | sent, MB/s | cores | of which the main thread |
| --- | --- | --- | --- | --- |
| regional streams, on five machines | 25 to 57 | 50 to 140 | 1.0 to 1.1 | 0.6 to 0.75 |
| only a worldwide one, on three | 15 to 30 | 120 to 270 | 1.0 to 1.1 | 0.85 |

The logs grow by 8 MB/s. I had expected the links to matter, but a gateway took at most 20 MB/s from other data centres: the near replica serves as it is refilled.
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

`python -m benchmarks.delivery` runs one gateway with 55 verdict streams, 55 alert streams and TLS, on a busy EPYC. Old is de4b812b.
The changes came together, so only those in the next section were timed apart.

| with no fault, side by side, once | cores: old | new | median wait, s: old | new |
| --- | --- | --- | --- | --- |
| `world` | 0.135 | 0.107 | 0.063 | 0.049 |
| `worldwide` | 0.319 | 0.245 | 0.120 | 0.106 |
| `peak`, three gateways | 0.184 | 0.169 | 0.033 | 0.031 |

That includes a sign of life on alert streams each 0.375 s, in place of 0.25.

| `worldwide-repair`: 60 s behind, in turn | old | new | starved, once: old | new |
| --- | --- | --- | --- | --- |
| regional streams current, s | 14.1, 14.8, 13.5 | 17.9, 10.1, 11.3 | 27.9 | 19.9 |
| the worldwide one | 53.6, 42.3, 38.7 | 42.5, 31.1, 30.5 | not in 120 | 62.7 |
| the main thread's ns a byte | 3.9, 3.4, 3.2 | 2.7, 2.4, 2.4 | 3.8 | 2.0 |
| live streams' p99 from issue, s | 0.22, 0.22, 0.29 | 0.20, 0.36, 0.25 | 0.40 | 0.64 |
| most memory, MB | 756, 858, 769 | 876, 874, 912 | 737 | 853 |

No live stream was told `delayed` in any of these.

The wait for company has a price. `python -m benchmarks.resuming` now takes 3.9 to 4.4 s for one client that is 120 s behind at `peak`, of which 2 s are that wait, and 8.1 to 8.5 s for twenty.
On a quieter host at 62415176 they took 1.6 to 1.8, and 4.6 to 5.1.

**The whole `world`** ran once with this design, at 57543dea, which lacks the wait for company and the rising grades. It ended 300 s after the repair.

| | before, in two runs | after |
| --- | --- | --- |
| gateways' cores with no fault; GiB | 5.3 and 6.4; 4.4 and 4.5 | 5.2; 3.3 |
| regional streams current, on the six returned gateways | 100 to 400 s, in the first | 187 to 297 s on five. The sixth's host turned slow. |
| MB/s of a gateway with only a worldwide stream behind | 120 to 270 | 165 to 205 |
| its main thread's cores | 0.85 to 0.9 | 0.7 to 0.77 |

Hosts differ by more than these gains. At that rate we reckon that a worldwide stream needs nearly 600 s.
For their first 20 s the gateways read 21 MB/s and sent nothing, and the sixth did much the same after it had sent its clients away. That fits a first stream that runs off alone.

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
- **A process stays at 1.0 to 1.2 cores,** with three threads at work, since Python is about 40% of it. The returned gateways' threads were also queued for a core for 0.4 to 1.0 s a second.
  They decoded 20 to 50 MB/s of log, and 120 s needs about 55. So a second process is the next thing to try, on machines with cores to spare.
- **The steady cost is flat.** With the verdicts' bytes left unsent, a regional gateway still took 0.087 cores of about 0.107. With no stream at all it takes 0.017, and its alert streams took 0.014.
  Python is still 36% of the samples, and its largest parts are decoding 30 answers a second, asking for them, and 280 polls. Each starts with a cold cache. The kernel, TLS and copying are 41%.
  Half would take a native server, and answers that need no decoding.
