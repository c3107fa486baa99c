# Supervising nodes, and what "ready" means

## The listed pid is the thing itself

A fault test kills or freezes the pid that `status` lists. If storage were a Python wrapper around
`nats-server`, freezing it would freeze nothing that matters, and killing it would orphan the
server. So the storage node checks its disk and then execs the server, and the work that must go on
beside the server is a node of its own, the keeper.

Children ask the kernel to kill them when the supervisor dies. Process groups and signal handlers
were the alternative, but nothing runs after `kill -9`, and a frozen child ignores SIGTERM.

## Asking, not heartbeats

`status` asks every node at that moment, over a socket served by the node's own event loop. With
heartbeats, a node killed a moment ago still looks alive, and a test that kills and then waits for
readiness would go straight through. A survey of 21 nodes and all the replicas takes 14 ms at the
median and 180 ms at worst (275 surveys, on a machine with a load of 30 on 32 cores).

The price is flapping. In that same run a healthy idle cluster was "not ready" in 2 of 137 surveys:
JetStream reports `active: 0` for a replica heard this very moment, and we read that as never heard.
Storage now reads it rightly, and looks twice before it calls a replica behind.

That was not all of it. A test found a fresh, idle cluster ready, and a second later not. Polling
ten times a second after each of 24 starts, four at once on eight cores, showed it in 7:

| seen after the first "ready" | cause | change |
| --- | --- | --- |
| a replica is behind, on and off for up to 8 s (all 7) | For 10 s a new lane's first leader answers for the lane even after handing it over, and a follower hears from no other follower. The quicker of two answers won. | An answer that lists its leader among the followers is asked for again, through the leader's server. |
| a scorer is passing over an ingest node, for one tick (once in the next 20 starts) | An idle ingest node had merged two ticks, so its entry ended after the watermark. | It takes a lag of a second. |

My first guess was slow probes on a busy machine, and no survey showed that. My first fix waited for
the leader's answer to follow the wrong one, and made 7 of 20 starts flap: the server passes on only
one. Reading for more, I found three things that were merely due after "ready": a leader's move that
waited for a replica, a learner or calibrator taking its duty back, and a ledger that was created
late. Readiness now waits for each, except that calibrators no longer hand back at all. A delay
before reporting a problem would have hidden all of these, and also a node killed a moment ago.
Afterwards 15 starts, four of them beside two busy loops on two cores, gave 3,600 surveys after the
first "ready", and all were ready.

The first version gave every node an HTTP port. Local sockets replaced it: machines that share a
host no longer collide, scorers need no port and so can be resharded freely, and most nodes no
longer import a web server. The supervisor merges the nodes' metrics, so there is one target to
scrape for each machine.

## Compile first

A cold start is mostly Numba. Six scorers compiling the same engine on two cores would never be
ready in two minutes, so one process for each role fills the cache while storage elects its leaders.
From a wheel with an empty cache, pinned to two cores of a busy machine, the demo's cluster was
ready in 74 s. Even with a full cache that step imports and loads every role before any node
starts, while operators see `delayed`, so a folder now skips it for code that it has run before.

Three supervisors that compiled into one cache, while the source was also being updated under them,
once produced "can't unbox array from PyObject". I did not establish which of the two caused it.
A role is now compiled under a file lock, which also spares the duplicate work.

## Coming back after everything stopped

Verdicts must be on time again 20 s after a repair, and after a restart of the whole cluster they
were not. Seconds from launch, in three restarts each, with 100 receivers fed from the same cores:

| | servers start | the servers have a leader | first verdict | no longer `delayed` |
| --- | --- | --- | --- | --- |
| before, 2 cores | 7.8-9.9 | 13.8-15.2 | 22.7-26.9 | 24.0-28.3 |
| after, 2 cores | 2.3-3.8 | 3.7-5.0 | 8.1-11.2 | 10.4-14.0 |
| before, 4 cores | 4.3-5.7 | 9.8-11.0 | 13.7-17.5 | 16.9-18.6 |
| after, 4 cores | 2.0-2.8 | 3.5-3.7 | 6.4-6.5 | 9.4-9.8 |

Three waits stood in a row. Loading 21 nodes takes about 27 s of CPU, and storage got only its
share. Then elections ran on JetStream's slow timers, because the keepers that hurry them were
waiting for the registry, which needed an election. Only then did nodes load their compiled code.
Now a node loads everything before it connects, keepers hurry from their first moment, and only one
node a core loads at a time, standbys last. `start` skips that queue, so that it returns at once.

Forking nodes from one loaded process would save most of the 27 s. I did not build it: it needs
either one more process or a fork of the threaded supervisor. Loading standbys at a low priority
needs no queue, but would starve them on a busy machine.

## Files against commands

`up` is given the receivers file each time, and receivers can also be revoked by command. Treating
the file as the truth would bring a revoked feeder back at the next restart; ignoring it would
surprise anyone who edits it. The registry remembers a digest of each row as last given, and `up`
applies only the rows that changed.

## A new layout

A node reads the layout once, and is restarted to learn a new one. The first version restarted every
node for every change. That disconnects feeders, and plain Beast cannot resend, so now a reshard
restarts only scorers, and [a change of machines](moving-machines.md) only keepers and gateways.

Replacing a machine hung on its first test. A supervisor never finished closing its storage
connections, because on Python 3.11 `asyncio.wait_for` drops a cancellation that coincides with a
refused connection, and the loop that reconnects to the dead machine ran on for ever.

Every machine's folder holds the certificate authority's key. Keeping it in one safe place is the
usual advice, but then a machine can be replaced only by whoever finds that place, and it protects
little: any member can already write any log.
