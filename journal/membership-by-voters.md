# The logs' voters say who counts

## The problem

Independent tests of growing clusters found seven bugs, of which two lost data. They had one cause. The gate, the guest book and the readers all counted servers by the layout.
A layout can be older than the logs, when a folder is an old copy, and newer, when a machine has only been planned. No model had changes of layout, so none had seen it.

## The check

tests/storage/log/growing.py lives through a history: one server to three, three to four or five and back, four or five to six, and machines that are added and never start. Any servers are away at any step of a move.
Then some or all lose power, and a machine comes back on its folder, or only its data, from any earlier moment. With five replicas, two do. Those that could vote a write away often start first, and newer layouts spread only at the end.
It runs the production rules, at about 60 runs a second on a core. Orderly stops are in the older model, test_orderly_stops.py, which has the proofs and the guest book.

| rules | runs | lost a write | waited for good | [a disk was lost during a removal](bugs/removal-awaits-lost-disk.md) |
| --- | --- | --- | --- | --- |
| 24ade7bd's | 2,000 | 1 | 394 | 39 |
| today's, on fresh seeds | 60,000 | 0 | 0 | 992 |
| with that cured, and no exception for empty servers | 120,000 | 0 | 1, which is [a limit](bugs/interrupted-moves-lock-gate.md) | 0 |

An earlier 30,000 had 4 waits. One was a fault of the new rules, since cured, and two came of the model's never finishing a move. The fourth was an old disk during a removal, with an addition pending, which can still happen.
The last column is large because the model lingers in a state that lasts seconds.

It took three tries to make the model unkind enough. With victims and absentees drawn evenly, it lost a write to the old layout once in 4,000 runs, since that needs one particular machine and two others with their proofs.

## The rule

| who counts | how |
| --- | --- |
| A voter that any report names, unless the layout has seen it removed | It is silent until it answers, listed or not (`membership.counted`). |
| A server that the layout lists and no log names | It does not count, unless the logs name fewer servers than a lane has replicas, which shows that they are the old ones. |
| A machine that has been added | It gets its server once it has reached the registry. |
| A lane's majority, for readers | By the layout's number, or else [by the lane's members](bugs/death-as-replicas-rise.md). |

Supervisors [compare layouts in every call](bugs/old-copy-runs-own-cluster.md). That only makes a stale machine catch up. But for one case below, the gate's safety does not depend on it, which the model shows by withholding layouts.

| option | verdict |
| --- | --- |
| Put the layout's version in each storage report, and wait on seeing a newer one | Not needed, and not enough. A machine's log can be ahead of its layout, and a running server would report the version that it started with. Without it no report changed, so a rolling upgrade needs no new format. |
| Count every voter that any log names | An old log names machines that are gone for good, and the gate waited for them. Hence the exception for removals. |
| Restart every node on hearing of a newer layout | That would be the usual start of an added machine. Only storage at the gate, and the keeper, restart. |

## What the model found besides

| fault | kind | cure |
| --- | --- | --- |
| Two of four servers vouched for a third, though the other two had added a fifth. | loss | An even group has one unheard voter fewer to spare. |
| A replica that was in and behind kept out the vote that the furthest needed. | waits for good | Any replica that stands still for 15 s in another's way restarts with no proof (`standstill.py`). That was done only for empty ones. |
| Two such replicas took turns to restart, and each came back in as before. | waits for good | While the furthest cannot be elected, whoever joins only votes. |
| A removed voter kept the others from joining only to vote. | waits for good | It is enough that all who count answer. |
| The furthest replica's addition was never committed, and another disk was empty. | waits for good | [It sets itself aside.](bugs/interrupted-moves-lock-gate.md) |
| A disk was lost just as a server was removed. | waits for good | [The furthest log counts empty votes.](bugs/removal-awaits-lost-disk.md) |

## What it costs

- On four or six machines, a server with no proof now waits outside the group of all servers, too, with one or two others down. It already waited for each lane that it shared with them.
- That was wrong for a data centre with two of four servers, which share no lane. An independent test showed that one of them never rejoined without the other, so nothing healed. It now does, as in 0.6, while its layout lists just those four.
  That one case rests on the layout: it could forget a change to the group of all servers, if the pair admitted a fifth while both other data centres were down, and no machine that answers has the newer layout.
- A single server starts 6 s later.
- Each keeper surveys the servers again when one comes or goes, and every 10 s while one of its groups has no leader.
