# Reading 4,000 sockets

Feeders flush 20 times a second, so peak is 80,000 small reads a second. We expected Python's
overhead for each to be the bottleneck, and planned a compiled loop around `recv`.

`benchmarks/socket_reads.py` reads one node's share, 1,333 connections. Three alternating rounds, on
a 32-core machine at a load of 36 to 46:

| design | cores |
| --- | --- |
| uvloop, a callback for each read | 0.346, 0.359, 0.364 |
| a plain Python sweep of the ready sockets every 25 ms | 0.269, 0.279, 0.285 |
| every 50 ms | 0.226, 0.227, 0.233 |
| every 100 ms | 0.129, 0.131, 0.135 |

A read costs 13 µs under uvloop and 9 or 10 µs in a sweep, whose Python is only a lookup, a call and
an append. So we never wrote the compiled loop: what helps is fewer reads, and the kernel's socket
buffers merge flushes for nothing. The first node swept every 50 ms (the parent of the commit "Sweep
feeders once a tick"). It now sweeps once a tick, just before the entry is cut, which adds no wait.

The price is that `server_time` moves in steps of 0.1 s, so the order of copies within a tick is not
known. Radio paths differ by 1 ms and feeders batch for 50 to 500, so that order held nothing, and
`lag_s` restores the time of a clocked copy. Stamping frames with the tick itself would be simpler
still, but a late sweep would then date frames before their arrival, and the lag's lower envelope
takes minutes to forget that.

Three whole nodes took 0.45 cores at 211,000 receptions a second with position frames only, and 0.55
with six other frames for each (one run each, on a busy machine).

## Down to a tenth of a core

The whole cluster's budget at peak left 0.3 cores for ingest. `benchmarks/ingest.py` runs one node of
three, with six other frames a position. Milliseconds in each 0.2 s, one run each, at loads of 37 to 77 on 32 cores:

| version | reading | parsing, with its Python | intake | encoding | cores |
| --- | --- | --- | --- | --- | --- |
| a sweep each 0.2 s | 13.6 | 9.5 | 7.3 | 3.3 | 0.17 and 0.19 |
| frames copied with no branch, and less Python for each connection | 13.6 | 6.9 | | | |
| other frames from mid-flush only counted | | | 5.5 | 3.1 | 0.16 |
| a compiled loop around `recv` | 9.5 | 4.0 | 5.5 | 3.1 | 0.13 |

So the compiled loop that we had dismissed was worth writing once reads were few. By itself it took 0.053 to
0.061 cores against 0.096 to 0.110, in three alternating rounds. Python's share was larger than it had
looked, probably because each connection's objects have left the cache after 0.2 s. The loop also needs no `epoll`,
and no copy of the bytes. Connections that have just opened or closed, or that hold half a frame or a
backlog, still go through Python, as do relays and hubs.

What remains is mostly the kernel's 7 µs a read, and only fewer reads can cut that. We did not drop other
frames in the parser, though it would save more: their number is the only sign of a backlog from a receiver with no counter.

## Exactly once from `skywatch feed`

This was later [given up](live-first.md#the-relay), once readers merged copies.

A node can commit a piece and die before it says so. Sending the piece to another node would record
it twice. We considered asking the dead node's log, but a node that is only cut off may commit later,
and dropping repeats on reading, but every reader would need to. Instead the feeder binds each piece
to one node, on disk, before sending it, and that node's fenced log carries the last number taken.
New frames go elsewhere at once, and only the few in doubt wait.

The test of this hung at first, in its clean-up: Python 3.11's `asyncio.wait_for` swallows a
cancellation that coincides with its result.
