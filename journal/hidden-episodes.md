# Every episode that a backlog hid

**Problem.** The engine remembered one incident for each aircraft, so it could only drop a second look's finding or make it the open incident. [A recorded spoof of 150 km was never told](bugs/backlog-spoof-dropped.md).

**The check came first.** tests/core/engine/test_hidden_episodes.py gives one aircraft two to four spoofs, hides any of them, and lets the backlogs come in any order. Each spoof must have one incident, cleared, with its own times to 5 s.
0.6 fails 11 of the first 12 seeds. Of 300 fresh ones, 289 now pass. In the other 11 every spoof has its incident, but one is [cut short](#what-is-left) by 5 to 24 s, where a look of 150 s ended inside it.

**Decision.** A look hands in every episode, and says how it ended if the verdicts show that: its own and the issued ones together, by the engine's rules of 30 s and 30 minutes. One function then places it (`backlogs.take_findings`).

| the finding | becomes |
| --- | --- |
| meets the times of a closed incident | a part of that one |
| overlaps the open incident, or is not known to be over while one is open | a part of that one, whose times widen |
| is over | an incident that opens and closes in one tick, whatever else is open |
| is not known to be over | the open incident |

The times of closed incidents are a small table in the engine's state, kept for the two days that a look can reach. That makes a finding harmless when it comes twice, as it does after a failover.

| option | why not |
| --- | --- |
| Hold a finding until the open incident closes. | That can take 30 minutes. |
| Close at once only if a later episode is known, and else open it as 0.6 did. | Looks are 150 s long and come oldest first, so the later one is often not yet known. The two would then be joined, with the honest flight between them. |
| Let the look decide what is new, from the issued verdicts alone. | No verdict names an incident that a look opened and closed, so a look that is taken again would repeat it. |

**What we had not foreseen.** With all that, 4 of the 12 seeds still lost an episode. A look learns its clocks afresh, and may have none where the live engine had. It then never clears the first spoof, and takes the next jump for that one's end.
So a case now carries the times and resolutions of the clean verdicts that were issued, and a new engine takes over wherever those would have closed the incident. That keeps the case replayable by itself. Splitting the episodes afterwards would not do, since the second was never convicted.

Then 16 of 300 failed, and some for another cause. An incident that a look opened, with 25 s of clean verdicts already behind it, waited for 30 more, and swallowed the next hidden spoof. So a finding also carries the clean time that has been counted.

`benchmarks/second_look.py` then showed one spoof with two incidents. The live engine had convicted its backlog as it arrived, a minute after the spoof, and 0.6 had dropped the look's finding only because that incident was open.
An episode now also counts as told if its own frames were convicted with the basis `arrived`.

**During an upgrade** no ending is given, since a scorer of 0.6 would take such a closing for the open incident's. A second episode then joins the first.

**Cost.** On seeds 810000 and 810001 of that benchmark, with `receivers=100 aircraft=400`, 354 of 359 spoofs are alerted under stalls, for 353 in 0.6, with no false incident. On the second seed a suspect is run alone 178 times, for 99, since one that was cleared only at the time is now heard again. Processor time was 52 s for 57, on a machine too busy to tell those apart. The table takes 24 bytes for each incident of the last two days.

## What is left

An episode that a live verdict convicted in part was still not handed in. [Corrections](correcting-incidents.md) have cured that since.
