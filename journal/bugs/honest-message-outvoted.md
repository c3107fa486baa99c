# Honest messages were outvoted beside feeds with no counter

**Limit.** A true message that one or two feeders alone bring can be the same as an invented one. Found by an independent test with slow second paths: 63 of 8,159. Its script was lost. Three worlds of mixed faults had 6, 6 and 4, of about 9,000 each.

**Cause.** A message with one or two witnesses is contested if the crowd's is within 0.25 s of it. But a feed with no counter can put either time out by a whole beat.

**Cure**, in `outvoting.collides`. Unless counters dated both, two messages whose places are a beat apart do not collide. Those three worlds now have none.

**Second cure.** Of 622 in 200 worlds, nearly all that we sampled lay on the crowd's own path, and only a time spoke against them. Now two messages collide only if steady counters date both, which alone cured two in five.
A contested message on that path, whose time is rough, still waits aside and moves no track. But it is then answered as late, and not as outvoted. Together, 572 became 105.
That also made messages late whose place had not been passed, most with no `after_seq`. Those keep their `seq` and are outvoted again, which leaves 167.

**What that left.** Two worlds had 44 of those. In each, the lone hearer had been set aside as a mirrored site. Others are a true claim just after a spoof, or a message that a stepped counter dates.

**Nearby.** Two feeders' claim on the crowd's own track could make the crowd's next message late, as if it were a second transmitter's. That now takes calibrated counters.
It could also outvote an honest message that their earlier ones had crowded out, before its third copy came. It now waits too.
test_no_veto.py had passed by 10 ms, and showed both when learned delays moved.

**Tried.** Most of the rest are lone copies from feeds with no counter whose delay has just leapt by seconds. Making such a message late, if history has a gap at its place, did not help: 350 became 359 in 70 worlds, beside other changes.

**With [counting and proof](../counting-and-proof.md),** a rough time outvotes nothing. A contested message on the crowd's path is late unless a prompt counter dates it, and it collides only with a proven time.
Seeds 8001 to 8200 went from 338 outvoted honest messages to 207. Two worlds with no counters have 128 of those, and we did not trace them again. The verdict is `insufficient_coverage`, which the interface allows, so the benchmark counts it as a cost.

**Traced again,** in 38 worlds. There were three kinds.

| kind | outcome |
| --- | --- |
| The crowd's next message was dated early by a feed with no counter, so the two collided. | Cured: a collision goes by the counters' time. |
| Its only hearer was set aside. | A limit. It was also late though nothing had passed it, since the crowd's next message was held for the gap. It now waits for that one, and keeps its `seq`. Hastening the crowd's instead cost a thin town one alert. |
| It left the track, or came from a feed with no counter that was seconds behind, where the track had been bent. | A limit. |

`test_a_true_message_that_one_feeder_alone_brings_is_judged_as_if_it_were_invented` in test_outvoting.py stages both worlds. The verdict is `insufficient_coverage` and changes nothing, which is safe in both.
We read samples of the last kind, and did not show it for every case. About one honest message in 15,000 is outvoted in worlds of mixed faults.
