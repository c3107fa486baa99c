# A controller in place of scripts

**Problem.** Nothing healed. `machines remove` was a script of six steps in the administrator's terminal, and refused while any other machine was down. So with two dead, each blocked the
other's removal, and no storage node could restart.

**Design.** Commands edit the layout: `leaving`, `balancing`, a new machine. `planning/healing.py` is a pure function from the layout and what is alive to the next layout.
`moving.settle` moves replicas by what it sees, and remembers nothing. Either can be cut off at any point.

## Who is the controller

| option | why |
| --- | --- |
| A pair of nodes with a `Duty`, like the others | Not built. Its two machines can be the two that died, and its log is one more that they could stop. It would cost two more processes. |
| The first supervisor that is alive, on the side with a majority | Chosen. Each supervisor counts how long a machine has been dead, so the wait survives the controller's own death. |

A one-way cut can make two. Each change is a compare-and-set on the layout that it was worked out from, so only one lands.

## What becomes of a dead machine's backlog

An ingest node that cannot record holds plain Beast on its own disk. A cut-off machine goes on doing so, and its log cannot know. So no rule that reads the log can show that a dead disk holds nothing.

| option | why |
| --- | --- |
| Heal only if the log names no backlog | Wrong for a cut-off machine, and leaves unhealed just the machines that died under stress. |
| Leave the log with no writer | Scorers, the archive's planner and trimming would each need to know of dormant logs. |
| An heir that takes feeders, as after a removal | It would use the parcel numbers that the dead disk has used. |
| An heir with no ports, which goes on naming the missing parcels | Chosen. It is two lines in the recorder. Readers see a quiet log, and the machine's return is an ordinary restart. |

The layout remembers a lost machine's nodes, and keeps their names and ports free. Its return moves them back, which also undoes the imbalance.

## Its storage server

Keeping a lost server in the group of all servers would make a return simple. But of six machines, one lost and then a data centre would be three of six, and no majority. So it is expelled, and
returns empty under a new name. The layout drops it *before* it is expelled. In the other order, a second controller could take a machine back that the first was expelling.
Any member of that group that is in no layout is expelled, so nothing has to be remembered.

## The gate

It let a server start only if at most one other was absent and shared no lane with anybody's restart. Now it withholds just the groups that it cannot vouch for.

The obvious rule, "look only at my own groups", is unsafe. An old or empty disk does not know its groups. If it shared one with exactly the two absent servers, nobody who answers has heard of that group,
and it would later vote there with an empty log. So with two absent, the servers' leader must list the lanes, and each must be seen somewhere. Groups that the server is not known to be in are
withheld too, which costs nothing and needs no argument about moves. In 3,000 modelled runs with an old disk, interrupted moves and up to two absent servers, no write was voted away.

**Measured** once, on four machines that shared three cores, with 40 receivers: the replicas had moved 23 s after the machine was declared lost.
When it was started again, all 50 receptions that only its disk held were exported, once.

## What the first tests missed

| seen | cause |
| --- | --- |
| With nine machines, a gateway's heir crashed. | The rule that gives an ingest heir no ports was applied to it too. With four machines it had needed no heir. |
| Under `up`, a lost machine came back by itself. | A new layout restarted its dead keeper. It also restarted any storage server that merely seemed unreachable. Only running nodes restart now, and storage only at the gate. |
| A machine that returned got no replicas, and `status` passed. An independent test found this, and the next. | Its supervisor answered before its storage did, and "no move can be made" was taken for "even". |
| Once that was mended, it never started its nodes. Before, `partial` had lasted 31 s after a return. | A supervisor with no node took itself to be still starting, and so to be up to date. Only the next layout, which ended the balancing, had started them. |
| With a shard stopped by two dead machines, `status` said only "storage is slow to answer", for 8 minutes. | Once it knew of any problem, it waited only 0.75 s for storage. A lane with no leader always takes longer. It now waits. |

At first no machine was dropped [while any lane had no leader](bugs/one-lane-stops-removals.md).
