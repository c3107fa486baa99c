# A jam that was heard only in a backlog left no spell and no event

Found by an independent test of spells, on a cluster and with `score`.

**How it showed.** Feeders' lines stalled from 60 to 110 s, and then delivered everything. Twelve aircraft were jammed from 70 to 100 s. All their frames were recorded, and a spoof in the same stall got its incident and its spell. But `GET /v1/spells` had none of the twelve, so a search gave a false all-clear.

**Two causes.** The tracker passes over late copies, since its listings describe the present. And intake keeps an aircraft's other frames only 2 s after its last position, by the time of arrival. A burst has no such gap, so an aircraft that sends nothing in place of its position left no trace in the log.

**Fix.** Backlogs come in any order, but each connection's is in order. So the engine tells the dispatcher of each run of frames with no fix or a poor one on one connection, and keeps no state. The dispatcher joins the runs into spells, and groups those as any others. After a stall, intake asks the feed's own counter how long ago the last position was.

| rejected | why |
| --- | --- |
| Let a second look list them | It orders the copies properly, but comes tens of seconds later, lapses in a large network, and reads no other frames. |
| Feed late copies to the live rules | One feed's backlog ends in positions, and the next feed's is then older than those and is passed over. The spell would have one witness, and open no event. |
| A second table in the tracker, by aircraft and receiver | It would grow every checkpoint during a catch-up, when that hurts most. |

**Found on the way.** After a silence of under 30 s, an aircraft that had recovered meanwhile was listed once more as degraded, while its hearers were polled. That stretched its spell over the silence.

**What is left.**

- A spell kept its start, so a backlog of its beginning made a second spell. [One rule for spells](../one-rule-for-spells.md) has cured that.
- A backlog with no counter cannot be dated. Its spells are put at its arrival, and open no event, since lone losses from the whole stall would seem to be one stroke.
- The dispatcher forgets a spell after 30 minutes. A backlog that is older may list it a second time.
- A feed may pass on 600 other frames of one aircraft at once, which is two to five minutes of them. A longer loss in one burst ends early, as `unheard`, unless the aircraft sends blank positions.

**Tests.** tests/live/delivery/test_backlogs.py.
