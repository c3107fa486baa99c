# The end of an unseen spoof named the false track as true

**Limit.** It is cured where clocks can tell the true side. Elsewhere the incident is [never confirmed](../confidence.md) by the jump, and takes no side. Known from the project's own simulations. Without clocks a spoof of 20 km cannot be seen, but its end is an impossible
jump. The alert gave the old track as the true position, with a radius of about 1 km, and said that the claim was out.

The start of a spoof gives the same receptions, to within what the fingerprint can see. So the incident must open in
both cases or in neither, and the aircraft was spoofed in both. What was wrong was taking a side. Unless the old track
had been confirmed more finely than the jump, or the hearers clearly favour it, the alert now says that either may be
false, and its radius covers both. True positions inside their radius went from 99.7% to 100% in one world without
clocks.

An incident under 50 km is never cleared without clocks, since no verdict is fine enough to see its offset.

The fault rig saw the same with clocks, on an aircraft that only one or two receivers heard. It was frozen for 44 s with no alert, and the leap of 2 km back opened an incident 15 s after the spoof's end.
Excusing a leap from a claim that stood still would hide the spoofing of a hovering helicopter, and would leave this real spoof with no alert at all. So it was not built.

## Where clocks can tell

| the clocks | then |
| --- | --- |
| fit the new place and not the old one, as it jumps | The leap is forgotten. |
| do so only some seconds later | The incident has opened, but its suspect verdicts end. |
| had kept contradicting the old claim when they last timed it, by too little to convict | The leap convicts nobody. |

Of 192 spoofs added to a real recording (`benchmarks/real_timing.py`, seeds 0 to 31), 11 opened an incident only as they ended, before the last rule. All were unconfirmed. We read their ranges.
In nine, no message between the leap and the alert had two usable clocks. In the other two, the gaps were the same on both sides to within their noise, since the offset lay along the clocks' line of position.
With all three rules, 14 of 216 did on seeds 1000 to 1035. All were unconfirmed, and we did not read their ranges.

On seeds 5000 to 5127 it was 24 of 768, all unconfirmed, and up to 20 s after the end. We read the eleven of the first 64 seeds. Three had no two usable clocks. The other eight were drags under one remote group of receivers, most of whose sites
were doubted by 2 km and most of whose clocks had not been vouched for in a minute or more. Their true errors were 0.1 to 1 km, so a bolder judge could have told some of them.

Tests: `test_without_clocks_a_small_jump_is_unconfirmed_and_takes_no_side` in tests/core/engine/test_broken_tracks.py flies both worlds. The three rows are in test_witnesses.py, test_confidence.py and test_jump_and_clock.py.

Seeds 1000 to 1047 now have 14 of 288.

We read three more. One had no clocks. In two, clocks that nobody had vouched for in a minute or more had parted steadily during the drag. They may not convict, but they can excuse:
a leap alone now convicts nobody if a pair had parted by 300 m on the old track, and no clock prefers that track. Asking that the clocks prefer the new place cured neither.
That spares one of the two. In the other a doubted site excused the growth. The cost is that such a spoof gets no alert at all, and that a small jump on straying clocks waits for other evidence. test_jump_and_clock.py has it.

## Taking no side in the verdicts, which we undid and did again

The honest messages after such an end are `suspect` for 30 s. `insufficient_coverage` is true in both worlds, so f2cfe791 gave `suspect` for only 2 s, which opens the incident.
But a spoof that goes on is the commoner world. An independent test found 5 to 10% of a clockless jump's messages `suspect`, where 50 to 80% had been. And the full suite showed a second look's `spoofed_until` over 6 s early.

We then did it again, since a `suspect` on an honest message is a wrong answer and an `insufficient_coverage` on a spoofed one is not. Only the verdict that tells of the leap is `suspect`, which needs no timer.
Any evidence that takes a side, such as the fingerprint's, makes the track `suspect` again. The incident's `spoofed_until` follows the convicted track whatever its verdicts say, and a second look reads it from there.

**What is left.** Such an incident can still open over 5 s after the end, if the aircraft is thinly heard. The start of a thinly heard spoof gives the same receptions, as test_broken_tracks.py shows, and the alert's `spoofed_from` is the time of the leap in both.
We tried letting such a leap convict only within 5 s of its old track. On real timing, seeds 4200 to 4231, that took the incidents that opened only at an end from 5 to 4 of 192. It would also miss every small clockless jump that is heard so thinly, and was not taken.
