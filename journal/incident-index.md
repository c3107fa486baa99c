# Finding past incidents

## The problem

History was read from the alert log on each request, by bisecting on time and then scanning, for at
most 20,000 alerts. So an incident with more than that between its opening and closing stayed `opened`
for ever, and a week with 100,000 incidents always ran out of patience. Nothing could be searched by
aircraft or event.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Each alert points back to its incident's previous step. | It finds one incident, but not from its ID once it has left the dispatcher's state, and gives no search. |
| Query the archive with DuckDB. | It lags by 30 s to an hour, and a gateway's machine may not hold the files. |
| Keep everything in each gateway's memory. | It grows without end, and every restart reads the whole log. |
| **An SQLite copy in each gateway's data folder.** | It costs disk, and time to build when it is lost. |

The copy is never trusted over the log. It stores the number and checksum of its last step, and is
deleted and built again if they do not match the log, or if SQLite reports damage. An answer waits
until the copy holds all that the gateway has seen, so an old disk gives a delay and no wrong answer.
It holds the alerts themselves, since a page of pointers would be thousands of reads of the log.

## Figures

`python -m benchmarks.history`: 100,000 incidents, 400,000 alerts and 121,000 steps on three real
storage nodes, run once on a 32-core machine whose load was 30 to 50. A page is 5,000 alerts, timed
from the question to its JSON, without HTTP.

| | |
| --- | --- |
| building from nothing | 39 s |
| starting from its file | 0.10 s |
| the week, slowest of 80 pages | 0.31 s |
| an event of 50,000 incidents, slowest of 40 pages | 0.51 s |
| one aircraft, or one incident | 0.005 s |
| size | 240 MB |

An event's pages sort all its alerts each time, so they grow with the event. Labelling the rows of
`sent` would end that, at the cost of rewriting them when events merge. The file is never pruned, as
the alert log is not.

## Marks and replays

Skipping a mark that changes nothing would not bound the ledger, since marks can be toggled, and a
gateway that is behind would skip a real one. So every mark is written, and the ledger is cut back to
one entry of all marks once the changes outweigh it.

Replays shared one lock, first come first served. Now two run at once and an operator has at most one
of them, so one operator's queue never makes another wait.
