# After a cut of the whole `world`, overdue second looks kept every alert stream `stalled`

Found in a run of the whole `world`. None of 990 alert streams was current at any time in the 300 s after the repair.

**Cause.** An alert stream stalls for three reasons, and the run's tables rule out two. Alerts reached every gateway again 16 s after the repair. Verdicts were `delayed` for longer, but 961 of the 1,010 verdict streams became current, at a median of 220 s.
That leaves overdue looks, for the last 80 s or so. The learners' alarms counted 1,850 aircraft by the end, and had never been silent since before the cut. No look found anything. Four faults added up.

| fault | evidence | fix |
| --- | --- | --- |
| Any 1.25 s without a verdict that was clean to 2 km was owed a look, if two hearers were late. A thinly heard aircraft has such gaps all the time. | In a twenty-third of `world`, most owed spans had gaps of under 5 s between clean verdicts, with every claim on the path. | Without a claim that leaves the path, it takes 10 s and 4 km. |
| So was the moment between a spoof's start and its conviction. The cut came with 1,000 spoofs. | The same runs. | Up to 4 s beside a suspect verdict is owed none. |
| Copies that are undated, or whose counters stepped, were owed looks from before the load began. Such a look reads the record from its start. | Three of the later looks began 150 to 170 s before the load. We did not trace their receivers. | A span begins no earlier than the aircraft's first message. A look also reads only until its copies had come, and not until its turn came. |
| Each overdue aircraft stalled all within 480 km of a hearer. | By reading. | It stalls 100 km round its own place, unless that is in doubt. |

And looks could never catch up, since [one takes about as long as the record that it reads](archive-looks-take-minutes.md). That is still open.

| 2,600 receivers and 1,280 aircraft, with a minute's lateness; one seed each | aircraft owed a look: before | with the first fix | and the second |
| --- | --- | --- | --- |
| one receiver in 12 is 10 s late | 15 | 4 | 2 |
| one in 4 is 10 s late, and one in 6 is 60 s late; two runs together | 114 | 40 | 29 |

Those that remain were heard by one or two prompt receivers for over 10 s, so a drag could hide there.

| option | why not |
| --- | --- |
| Owe a look only where a claim leaps. | It would miss every drag, and every aircraft that was spoofed before it came into range. |
| Compare the numbers of late and prompt copies. | History keeps no counts, and one late clock can matter more than five prompt receivers without one. |
| Read only the span and the time when its backlog came. | The first of two backlogs may come at any time between. |

Our first form took the aircraft's first message from the history that was read. That is at most half an hour, so the start of a longer backlog would have lapsed in silence. The time is now kept with the aircraft.

**The next run still had two such looks.** One, at 443 aircraft, began 145 s before the load. We take that for bursts with no date on new connections, which were taken to reach two minutes back.
A look can use such a copy only beside a dated one, so a span now begins no earlier than the first numbered message or dated copy.
The other was owed at the cut, for the load's first 14 s, and took 294 s. The cut came just two minutes after those. So we take it for undated copies again, which reached back to the time before there were clocks.
An undated copy now reaches back only to when its receiver's copies had all been delivered. Staged tests show both causes, but we did not trace either in that run.

**Cost.** A drag that goes out and back within 10 s, or stays under 4 km, while only late copies could show it, gets no alert.

**Tests:** tests/core/engine/test_looks_owed.py, from `test_a_short_span_is_owed_one_only_if_its_claims_leave_the_path` on.
