# Removing a machine, and moving replicas

## The problem

A machine could be added or replaced, but never taken away, and an added one got only new logs. So a
cluster that grew from three machines to six kept all its old replicas on the first three.

## Moving replicas

| option | verdict |
| --- | --- |
| Remove the server, and let JetStream find new places | It drops the old replica first, and in every lane at once. |
| Evacuate the server | It adds before it drops, but moves all lanes together, both of each log. |
| Begin new logs, as a reshard does | It needs no change of membership, but only shard logs have generations. |
| Evacuate one lane at a time | Chosen. |

JetStream drops the old replica as soon as two others are current, and it cannot see damage. So we
read the two that stay in full before a move, and the new one after it. That reads each lane three
times, and moves a small one in two or three seconds.

Keepers could balance by themselves. We left it to a command: a change of membership is where
JetStream has lost data before, and it should not happen while nobody is watching.

JetStream picks the target, which is the server with the fewest replicas. We pick the lane, so that
each kind of log is spread too. By count alone, a new machine could get only idle ledgers.

## Moving nodes

A removal is two layouts. In the first, the machine keeps only its storage, and each of its other
nodes goes, under its own name, to a machine that has none of its group. Its partner stands in
meanwhile, so there is no reshard. The second drops the machine. With one layout, heirs would start
while the machine's server was already going, and nothing would show that the archive had been
copied before the last old copy went. No state is kept between the steps: each asks what is still
left to do, so the command can be run again.

An ingest node moves too, although its feeders do not follow it. Scorers wait for every reception
log, and a log with no writer would leave operators `delayed` for ever. Ending a log needs a seal
that scorers, archivers and `export` all understand; an idle ingest node costs one process. The
leaving machine stops its nodes before any heir starts, or the heir would fence off its last
entries.

Nodes used to restart to learn of a new server, except ingest nodes, which would lose their feeders.
Once replicas move, that is wrong: an ingest node might know none of its own log's servers. Every
node now adds the connection while it runs, and scorers no longer restart for a new machine either.

A dead machine may come back after its removal, and JetStream lets a removed server rejoin after
five minutes. So a supervisor asks the others for the layout before it starts anything.

## What we got wrong

A running server reports to the others' gates what its disk held when it started, because it may not
have opened every Raft log yet. After a move that report was stale, and the next server to restart
waited for ever for a replica that no longer existed to catch up. Our own runs missed it, since
their servers had all started empty; the fault checks found it. A log now counts only while the
server still holds its lane. They also found that `remove`, interrupted and run again at once,
refused to go on because of the very handover that it had begun.

## Measured

400 receivers and 1,500 aircraft, with up to four machines sharing six or eight cores of a busy
host. Each figure is the range over two runs. A calm cluster's longest wait was 2.5 s.

| step | took, until ready | p99 wait | longest wait |
| --- | --- | --- | --- |
| add a fourth machine | 11 s | 2.1 s | 2.2 s |
| balance | 35-37 s | 2.1 s | 3.8 s |
| remove a running machine | 40-43 s | 2.1 s | 3.3-3.5 s |
| remove one that was killed | 66-69 s | 2.1 s | 3.7-4.2 s |

Verdicts stayed in order in both. In the second we looked for each of 7.3 million receptions in the
export. The 4,258 that were missing had all been sent within 0.08 s of the kill. It has not been
measured at peak, or with large logs.
