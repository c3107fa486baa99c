# Seen, and never traced

Each of these showed in one run or a few. None has a known cause or a test, and later changes may or may not have cured it.

| kind | what was seen | where |
| --- | --- | --- |
| spare rows | 16 recorded rows seemed never to have been sent. It has not recurred. | [seed 77305](fault-checks.md) |
| no verdict | One message of 400,000 after all scorers paused, and one of 237,000 in an overloaded `world`. With no fault, one verdict of 4 million never reached its operator, nor one `lost` of 785. Those were probably [a claim on a border](bugs/border-claim-misrouted.md) and [a fading suspect](bugs/fading-suspect-never-lost.md), which are cured. | [growth](growth-runs.md); the last two at peak, on an independent simulator |
| no verdict | A change of engine left 11 runs of repeated bytes short of verdicts, and one pair misordered, in 9 million messages. | [a rolling upgrade](rolling-upgrades.md) at peak |
| order | Six of 57 million messages were against both orders, and five pairs in other runs. | [far apart](failing-over-far-apart.md); [losing a data centre](losing-a-data-centre.md) |
| routing | Just after a reshard, 8 track points missed an incident's distant operator. | the run with healing and a reshard |
| late | `delayed` lasted 21.3 s after a storage outage, where 20 is promised. Why all three standbys take over after one is not known either. | [second copies](second-copies.md); [cheap lateness](cheap-lateness.md) |
| misdated | 31 of 51,400 verdicts were over 1 s out, and up to 24 s. | a run with healing, a removal and a restore |
| status | After several whole restarts, statuses said on time for about 1 s while verdicts 48 s old arrived. | A [likely cause](bugs/delay-not-shown.md) is cured, but this was never reproduced. |
| late | A frozen aircraft's repeat came promptly, with a counter, and was judged only when a stalled copy came 9 s later. | a run with uneven feeders, at 52931e26 |
| late | A data centre froze as a `reshard` ended, and verdicts waited up to 14.9 s, under `delayed`. | the same check |
| stop, perhaps | A machine that is added during a rotation may be given the storage password that is about to be refused. | by reading `cli/machines.py`; one run did not show it |
| several, once each | In four runs with 816,000 messages, bursting feeders and starved scorers: a pair against both orders, an old verdict that stood 0.2 s without `lost`, and a late verdict that broke "sent where heard". Before any fault, repeated bytes had a spare late verdict. | [a build with a smaller pace](bugs/never-catches-up.md#three-other-paces), seeds 4401 and 4402 |
| order | With repeated stalls of 3 s and 60% counters, all 73 `after_seq` were wrong. | `score`, at 52931e26 and 4e0a4fc5 |
| coverage | A gap in coverage opened 22 s after its receivers had returned. | the last check of the promises, at 4e0a4fc5 |
| late | 28 deliveries took over 5 s, and up to about 6.4 s, around a data centre's freeze. | the same run |
| fewer clean | From a cold start with no clocks, the share of `clean` fell from 70.0 to 66.1%. | `no-clocks-untrained`, seed 0, against d751e578 |
| order | With uneven feeders on three cores and no fault, one pair was against the inferred order of messages. | seed 4105, before [the second sign](two-signs.md) |
| order | From a cold start with no clocks, the grader counted one `seq` twice and 12 errors of order in three worlds. d751e578 has 3 and 23. | `no-clocks-untrained`, seeds 5100 to 5102 |
| refusal, by reading | An ingest node takes no feeders while its machine has no cluster time. | [a restart with no majority](bugs/restart-refuses-feeders.md) |
| spells, by reading | A spell that only a backlog shows can be split, doubled or ended early. | [a jam in a backlog](bugs/jam-in-backlog-unlisted.md) |
| false incidents | Three more were unconfirmed. | `cold-drags` 13 and 140243; `cheap-clocks` 140201 |
| track | One aircraft of 360 was followed at a second place, 130 km out, for 56 points. | [sick clocks](bugs/sick-clock-misplaces-tracks.md) |
| status | After a real loss of power, `status` passed 31 to 65 s after the repair. On six machines, `delayed` showed for a moment 47 s after two had returned. | [pairs of faults](pairs-of-faults.md) |
| two verdicts | Four of 60 million messages, all sent in one second while shards were 30 s behind, got a late verdict after 13 s and another after 41 s. | [the whole, on capped links](where-the-time-goes.md#the-fifth-table) |
| pages | After a rolling upgrade from 0.6, two Slack pages got no end. After going back, one incident was not paged. | independent tests of upgrades, once each |
| lost frames | `skywatch feed` dropped its last 0.2 s of unread frames on SIGTERM, and a reboot with its clock a minute back exported two receptions twice. | an independent test of the core |
