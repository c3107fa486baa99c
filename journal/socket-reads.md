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

## Exactly once from `skywatch feed`

A node can commit a piece and die before it says so. Sending the piece to another node would record
it twice. We considered asking the dead node's log, but a node that is only cut off may commit later,
and dropping repeats on reading, but every reader would need to. Instead the feeder binds each piece
to one node, on disk, before sending it, and that node's fenced log carries the last number taken.
New frames go elsewhere at once, and only the few in doubt wait.

The test of this hung at first, in its clean-up: Python 3.11's `asyncio.wait_for` swallows a
cancellation that coincides with its result.
