# What a scorer pays for each tick, whatever is in it

## The problem

We sampled running scorers with `perf` and `py-spy`, on four cores of a busy machine. The engine was the smaller part.

| share of the samples | writer, `peak --scale 0.67` | its standby | writer, `growth --scale 0.14` | its standby |
| --- | --- | --- | --- | --- |
| cores | 0.23 | 0.15 | 0.16 | 0.11 |
| compiled code | 35% | 55% | 23% | 33% |
| the interpreter | 21% | 22% | 36% | 35% |
| the kernel | 19% | 8% | 17% | 13% |
| the event loop's thread, of all that | | | 56% | 54% |
| taking and encoding checkpoints | 15% | | 4% or more | |

Compiled code took 1,130 ns a reception at `peak`, and 420 at `growth`. **That is the roofline of this design:** twice over, 0.5 cores at `peak` and 1.7 at `growth`.
The rest is paid for each message, tick or model version, so it goes with the number of scorers.

## Our own client

nats-py passes each message through a stream, a parser task, a queue and a subscriber's task, and parses all its headers. It sends through another queue and task.
`wire.py` calls the handler from the socket's callback. nats-py stays for looking after the servers.

`python -m benchmarks.messaging`, one run of each, side by side:

| | nats-py | `wire.py` |
| --- | --- | --- |
| following an entry of 150 kB, µs | 989 | 799 |
| a question with an answer of 50 kB, µs | 368 | 304 |
| probing three servers, ms a second | 10.8 | 6.2 |

We had hoped for half. An earlier run of nats-py alone gave 719, 348 and 8.7, so only figures taken side by side compare. What is left is flat: tasks, timers and the checksum.
A quarter of its calls ranked the servers, which grows with their number. A link now works out its patience only when its distance changes.

## Checkpoints

A checkpoint was masked, packed and joined as a whole, and then compressed row by row. Now its large tables go in pieces of 2 MB, as byte planes, and its memos are not sorted.

| a shard of `peak`, before and after | at two minutes | at seven |
| --- | --- | --- |
| encoding, least of four, ms | 310, 156 | 492, 286 |
| decoding, least of three, ms | 113, 85 | 119, 128 |
| MB | 28.0, 25.6 | 44.4, 41.5 |

**The aim of half the bytes is missed.** Of the 41.5 MB, tracks are 12.6, memos 11.2, history 8.9, and open messages and their copies 5.6. Tracks are floating point, and a memo's key is a hash.
A Huffman code for each plane gave 21.3 MB against 22.2, without memos, for 164 ms against 102. Zstandard's level -1 gave 25.3 MB in 78 ms.

**A change of engine still waits for its checkpoint.** Three cures were weighed, and none was built.

| option | why not |
| --- | --- |
| Name the checkpoint first, and save it behind the ticks. | A writer that died in between would leave verdicts that nothing can replay. |
| Send its parts without waiting. | A part could land after a rival's fence, and hide an entry that was committed. |
| The standby saves its salvage and its rehearsal each minute, and the first tick names that. | The best. Replay and resharding would have to rehearse another engine's ticks. And for some seconds of each minute the old release may have trimmed behind it, so the wait would remain then. |

## Fewer shards

A machine now gets two shards at most, where it got three. So `growth` on three machines has 12 scorers in place of 18. Each is busier, and catches up more slowly.

Not built: a standby that wakes for every third tick. Its readers fetch each entry as it is announced, so it would save only cold caches.
