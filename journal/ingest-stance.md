# An ingest node's decisions as pure steps, and whole nodes from a seed

**Problem.** The node decided whom to keep from ten flags and tick counts, set in five coroutines. Only tests with real sockets and real time reached them, one scene at a time, and a rule for spare connections is still to come.

**Now.** One loop runs each tick: read, gather signs, take `stance.step`, and obey its orders. No decision awaits anything.

| pure part | decides | shell |
| --- | --- | --- |
| `stance.py` | which ports are open, who leaves, whether the log goes in order, and what to tell peers | `node.py` |
| `ending.py`, a part of that step | parting, saving, and being drained or ended, after SIGTERM, an error or a removal | `node.py` |
| `recording/parcels.py` | what each entry takes, what is held, what is sifted, and when the node is full | `recording/recorder.py` |

The stop was four coroutines, which waited for the reading loop and started it again if it had failed. It is now five phases, and an error is one more sign.
A node thus acts on SIGTERM at its next tick, up to 0.2 s later than it did. It also waits for the disk to take what unknown feeders sent, which it skipped if its log had stalled.

`Parcels` is not folded into the step. It changes between ticks, when a write or a commit ends, and it holds megabytes that a step should not copy. Its summary goes into the signs.
The redesign was meant to save a quarter of the lines, and saved none: naming each sign takes as much room as the flags did.

## Simulating whole nodes

| option | outcome |
| --- | --- |
| Stances against a toy log (test_stance.py) | It is kept, since it is quick. It held on 1,500 seeds and found no fault, since it has no receptions. |
| A shell of the tests' own around the pure parts, as in test_second_copies.py | It would repeat `node.py`, and miss what goes wrong between the parts. |
| A fake of every socket call | Not built. The sweep reads by file number in compiled code, so that would be faked too. |
| **The real node and real sockets, on a virtual clock** | A local write is delivered before it returns. So if no socket is ready, the clock can jump to the next timer. The product needed no hook. |

The simulation uses Unix sockets, since TCP's own timers run in real time and would keep a seed from repeating. It stands in for what TCP tells of a connection's silence.
Each seed has two or three nodes, six receivers, and a fault about every 3 s for a minute. It takes about 3 s. The faults overlap: crashes, stops, freezes, a disk that refuses, cuts, dead servers, and lost or late messages.

Its checks see only what feeders wrote, and what reached a disk or a log. Four planted bugs show that they bite. A fifth, numbering parcels from the disk alone, needs two restarts in one outage, and the seeds that we ran in 70 s missed it. test_restarts.py stages that.

It found [one breach](bugs/rested-copy-outstays-second.md), and only once half of the seeds had the longer entries of large clusters. After the cure, 200 fresh seeds had no breach, in 689,633 receptions and 3,352 faults. The longest time in memory was 0.895 s.
We first blamed waits of 0.98 s on receipts. They came from feeders that dialled a closing port, which the simulation let in and a kernel does not.

It has no hub, no `skywatch feed`, no feed without a counter, no healing, no slow disk, and no loss of power that drops unsynced writes. A frozen node is excused until 3.2 s after it wakes, since it first asks who may feed.

## The older tests

The same clock runs most tests of one node, on real TCP sockets and with the same assertions. We had thought that a fake would only assume what a kernel does with a half-closed socket, but the kernel need not be faked.
Nine tests of test_node.py stay in real time, as do a few in other files. They need the kernel's own timers, or the age that it gives a connection.
