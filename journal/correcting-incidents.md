# Correcting incidents from a backlog

**Problem.** A second look could only open incidents. So a spoof that a backlog hid in part kept [wrong times](bugs/backlog-spoof-cut-short.md), and a long one got [two incidents](bugs/long-spoof-two-incidents.md).
The manual promises that nothing follows `closed`, and that stands.

**The check.** tests/core/engine/test_same_episodes.py runs one random sky twice, once with stalls of feeds and cuts of ingest nodes of 5 to 200 s, which lose nothing.
Every aircraft that three counters heard throughout its spoofs must have the same incidents, whose spells have the same times to 5 s. Before the change, 20 of 223 aircraft differed, in 7 of 12 skies.

**Decision.** A look hands in every episode, and names the incident under which any of its messages were convicted. The engine then gives changes of two new kinds, which are no alerts themselves.

| change | what takes it |
| --- | --- |
| `widened`, of an open incident | The dispatcher repeats the latest alert as `updated`, with the new times and largest offset. So the aircraft does not seem to jump back to where the look saw it. |
| `widened`, of any | Its spell widens, and the index moves the incident's start to that of its spell. |
| `paused` | Spells part and end by the look's own clean verdicts. |

A spoof that lasts as long as its look leaves its incident open for the next look.

This replaced the three tests by which a look decided what had been told. Every suspect of a look is now proved.

| option | result |
| --- | --- |
| Repeat `closed` with wider times, for the dispatcher to drop. | Not built. An engine that takes over reads any closing as that of the aircraft's open incident. |
| Let a look close an incident that live verdicts opened. | Built, and taken out. Operators would see it cleared with no clean verdict. The look now only notes its end, so that a later hidden spoof gets its own incident. |
| Let an incident wait to clear while a look that could widen it is owed. | Built (5194e9d3), and taken out, since the interface promises 30 s. In a staged look that came 18 s after the clearing, the `closed` alert then had the true start, which is otherwise 30 s out. Spells and searches gained nothing. Each wait also let a second spoof join the first. |
| Close a spoof that is cut by a look's end unless more is owed. | It failed a test at once. A span can be owed again for other hearers, and two finished spoofs then became one. The look now says whether it cut the spoof. |
| Lengthen the look until the spoof ends. | Not built. Its case must fit in one message. |
| Let any finding that meets an incident widen it. | With useless clocks, a look took the leap back for a new spoof, and up to 30 s of honest flight became part of the spell. A bare leap after a known spoof now widens nothing. |
| Correct only the times, and give `paused` only with a wider incident. | An independent test found both wrong. An aircraft that was 150 km out behind a cut stayed at 3 km in every alert, and 45 s of hidden honest flight stayed in a spell. |
| Know a told episode by its bytes alone. | It [lost an alert](bugs/same-spot-spoof-unalerted.md). |

## Measured

| code | fresh skies | well-heard aircraft; those that differ | the others; those that differ |
| --- | --- | --- | --- |
| the first form | 52 | 811; 0 | 159; 12 |
| bf0b13ad | 123 | 1,894; 2 | 365; 35 |
| b6ba6b52, which [cures those two](bugs/slow-backlog-called-misdated.md) | 24 | 374; 0 | 72; 5 |

A pair takes about 15 s, and we stopped short of the 300 that we had planned. A look needs three hearers, so the thinly heard still differ, both ways. We traced only one of those.
With useless clocks many differ, since the live engine then convicts only a jump's first messages.

On seed 930000 of `benchmarks/second_look.py`, with `receivers=100 aircraft=400`, 188 of 191 spoofs were alerted under stalls, for 189 in 0.6. With useless clocks it was 120 of 192, for 125, and no row had a false incident.
Just before these changes the same spoofs were alerted as at bf0b13ad, so that loss is older. Processor time was 19 s for 23, and 42 for 44, in one run each.

## What is left

- An incident that had closed keeps its alerts' times and offsets in `/v1/incidents`, though a search finds it by the whole.
- A spell takes a correction only while the watcher remembers it, which is for 30 minutes.
- If live verdicts convict a later spoof before the look comes, with no 30 s of clean ones issued between, the two stay one incident.
- The check has no failovers, and compares neither events nor endings.
