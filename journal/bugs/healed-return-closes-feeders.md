# A healed machine's return closed its feeders' only connections

Found by an independent check of clients' records, in which 22 receptions were lost as feeders dialled again.

**Cause.** A cut-off machine keeps its plain feeders, and healing gives its log to a stand-in. Once the cut was mended, the ingest node found its log taken and stopped, and its supervisor
found it missing from the layout and stopped it too. A few seconds later the machine was taken back, and the same node was started again.

**Fix.** The log is only lent. The supervisor leaves the node running, and the node holds what it reads until the layout gives the log back. It then takes over in the same process.
The log's last entry names the parcels that it lacks, so an entry that was in flight is neither lost nor doubled. A machine whose disk has failed, or whose backlog was given up, still sends its feeders on.

**Not chosen.** Passing the sockets to the next process would also need each feed's unfinished frame and clock.

**Checked.** One machine of six was cut off for 55 s, with healing after 10 s. One run each:

| | connections closed | receptions lost, of 40,052 | late verdicts | `partial` after the repair |
| --- | --- | --- | --- | --- |
| before | 4 of 4 | 12 | 113 | 25 s |
| after | 0 | 0 | 0 | 13 s |

In neither was a verdict late under no status. So the two untraced runs in which statuses were on time just after such a repair did not repeat. They fit the hole that the [second knock](healed-cut-says-on-time.md) closed.

A second cut, 3 s after the first was mended, also lost nothing. In two runs the returning machine's keeper ended with an error just before it would have been stopped, as its server had left the layout. That is harmless, and not cured.

**Cost.** If the return has to wait, so does what only those feeders hear, under `partial`.

**Tests.** The first of tests/live/ingest/test_failures.py, and tests/cluster/test_shedding.py.
