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

## Bulk and the routes

A published message crosses a route whenever its subscriber uses another server. All of an account's messages share one route between two servers, so probes, heartbeats and forwarded writes queued behind
training samples, which were 25 bytes a reception in [the whole world](where-the-time-goes.md). A subject that ends in `.bulk` now has a name for each server. The sender uses its own server's, and a subscriber
listens on every server, so the samples queue only on the teacher's own connections. In the next whole run, only Raft's route had a queue. Smaller samples and other changes went in with it, so its own gain is not known.

Not built: sockets between the nodes themselves, for slices, excerpts and the archive's copies. Those already cross no route, but one server relays each. By their share of its bytes, that is about a third of storage's cores.
It would need a new port on every node, and so a change to every firewall.

## Checkpoints

A checkpoint was masked, packed and joined as a whole, and then compressed row by row. Now its large tables go in pieces of 2 MB, as byte planes, and its memos are not sorted.

| a shard of `peak`, before and after | at two minutes | at seven |
| --- | --- | --- |
| encoding, least of four, ms | 310, 156 | 492, 286 |
| decoding, least of three, ms | 113, 85 | 119, 128 |
| MB | 28.0, 25.6 | 44.4, 41.5 |

**The aim of half the bytes is missed.** Of the 41.5 MB, tracks are 12.6, memos 11.2, history 8.9, and open messages and their copies 5.6. Tracks are floating point, and a memo's key is a hash.
A Huffman code for each plane gave 21.3 MB against 22.2, without memos, for 164 ms against 102. Zstandard's level -1 gave 25.3 MB in 78 ms.

**A change of engine still waits for its checkpoint.** On nine machines at peak, its three shards then fell 8.7, 6.1 and 5.6 s behind. Three cures were weighed, and none was built.

| option | why not |
| --- | --- |
| Name the checkpoint first, and save it behind the ticks. | A writer that died in between would leave verdicts that nothing can replay. |
| Send its parts without waiting. | A part could land after a rival's fence, and hide an entry that was committed. |
| The standby saves its salvage and its rehearsal each minute, and the first tick names that. | The best. Replay and resharding would have to rehearse another engine's ticks. And for some seconds of each minute the old release may have trimmed behind it, so the wait would remain then. |

## Fewer shards

A machine now gets two shards at most, where it got three. So `growth` on three machines has 12 scorers in place of 18. Each is busier, and catches up more slowly.

Not built: a standby that wakes for every third tick. Its readers fetch each entry as it is announced, so it would save only cold caches.

## In all

    skywatch bench growth --out growth --set seed=73519 --set duration_s=75 --set attack_s=10
    skywatch bench peak --out peak --set seed=73519 --set other_frames=6 --set duration_s=70 --set attack_s=10

The commits ran in turn on one idle 32-core machine, so this has every other role's changes too. What fewer shards gained by itself was not measured.

| | `growth`, 11b6a3e0 | 7e3a6744 | `peak`, 11b6a3e0 | 7e3a6744 |
| --- | --- | --- | --- | --- |
| cores | 13.1, 12.5, 10.9 | 11.1, 9.4, 9.4 | 2.63 | 2.34 |
| of them scorers | 5.3, 4.9, 4.3 | 4.5, 3.6, 3.6 | 1.11 | 0.97 |
| ingest | 3.3, 3.2, 2.8 | 2.6, 2.2, 2.2 | 0.40 | 0.38 |
| the learner | 0.8, 1.0, 1.0 | 0.7, 1.0, 1.0 | 0.07 | 0.06 |
| GiB | 17.8, 17.3, 17.3 | 15.7, 16.9, 17.3 | 3.83 | 3.87 |
| of them scorers' | 7.0, 6.5, 6.2 | 5.5, 5.3, 5.5 | 1.16 | 1.09 |
| verdict p99, s | 1.69, 1.49, 1.29 | 1.45, 1.23, 1.21 | 1.96 | 1.84 |
| honest verdicts clean | 98.7% | 98.7% | 85.7% | 85.8% |
| time its CPUs waited for the host's, s | 142, 25, 3 | 166, 33, 4 | | |

No answer was wrong. The runs were too short for any attack to begin, so they time no alert. **The aims are missed:** 8 cores at `growth`, 3 of them scorers', and 1.7 cores and 3.5 GiB at `peak`.

## Peak, against 9566138

The one run of 2.3 cores flattered it. These are `bench peak --set seed=61877 --set other_frames=6 --set duration_s=100`, in turn on one idle 32-core machine. Nothing was wrong in any.

| | 9566138 | 2040ec5f |
| --- | --- | --- |
| cores | 2.89, 2.58, 2.48 | 2.88, 2.69, 2.39 |
| GiB | 3.71, 3.65, 3.72 | 3.61, 3.69, 3.70 |
| verdict p50, s | 0.44, 0.42, 0.43 | 0.35, 0.34, 0.33 |
| of 59 attacks, alerted in 5 s | 51, 53, 51 | 54, 54, 54 |

So peak is no cheaper than it was. The aim is 1.7 cores.
