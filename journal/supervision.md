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

## Files against commands

`up` is given the receivers file each time, and receivers can also be revoked by command. Treating
the file as the truth would bring a revoked feeder back at the next restart; ignoring it would
surprise anyone who edits it. The registry remembers a digest of each row as last given, and `up`
applies only the rows that changed.

## A new layout

A node reads the layout once, and is restarted to learn a new one. The first version restarted every
node for every change. That disconnects feeders, and plain Beast cannot resend, so now a reshard
restarts only scorers, and a new machine restarts everything but ingest and storage.

Replacing a machine hung on its first test. A supervisor never finished closing its storage
connections, because on Python 3.11 `asyncio.wait_for` drops a cancellation that coincides with a
refused connection, and the loop that reconnects to the dead machine ran on for ever.

Every machine's folder holds the certificate authority's key. Keeping it in one safe place is the
usual advice, but then a machine can be replaced only by whoever finds that place, and it protects
little: any member can already write any log.
