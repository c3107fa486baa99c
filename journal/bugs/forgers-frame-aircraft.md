# Receivers that forge timestamps can frame an honest aircraft

**Limit.** Forgers who outweigh the honest clocks get an [unconfirmed](../confidence.md) incident. Three can [no longer confirm it](#without-any-three). Found by the `forgers` benchmark, and again in an independent world.

We flew 72 victims past one, two and three neighbouring forgers, among 25 receivers over 1,000 km. The forgers timed them 30 km away,
from the start, suddenly or by a drag.

| forgers | framed | most hearers of a message, around then |
| --- | --- | --- |
| 1 | 1 | 2 |
| 2 | 9 | 2 to 4 |
| 3 | 20 | 2 to 6 |

With so few hearers the forgers are half or more. One forger and one honest clock give the very bytes that two honest
clocks give for a spoofed claim. Two forgers and one honest clock give those of a spoof that one feeder covers for. So no rule can tell them apart, and the choice is
which to get wrong.

| option | ends | costs |
| --- | --- | --- |
| Two clocks never convict without other evidence. | the first row, and the last [wrong sites](one-wrong-site.md) | On coasts, 5 points of alerts in 30 s, and 18 with two hearers, as [measured earlier](../second-witnesses.md) |
| Two clocks that back the claim always acquit. | part of the last row | Two feeders could hide any spoof from three honest ones. |

Neither ends it, and neither was taken. Forgers are still barred once they mistime an aircraft that three others confirm.

## Three forgers

Seed 6007 of `forgers` had a confirmed incident. Three forgers turned on an aircraft that two honest receivers also timed. The misfit held without any one receiver, and its backers were no majority.
But the five ranges met at no place, and the misfit came in one step on a smooth track. A spoof that honest receivers hear does neither.
Any three ranges meet somewhere, and those small messages had made the window seem to be explained by an offset.

So a run of misfits now counts its messages of four or more ranges: one up if they all meet, and three down if not. Up to five accusers confirm nothing until the count is two. If the run began suddenly
they confirm nothing unless five meet, and convict nobody while the count is negative.

We scripted 60 victims for each row, timed 3, 8 or 30 km away. Each receiver hears 70% of messages, and no calibrator bars the forgers. Pairs are those framed; and confirmed.

| honest clocks | the forgery begins | before | a negative count alone withholds confirmation | now |
| --- | --- | --- | --- | --- |
| 1 | suddenly | 50; 50 | 2; 2 | 2; 0 |
| 2 | | 29; 29 | 0 | 0 |
| 3 | | 3; 3 | 0 | 0 |
| 1 | with the track | 52; 52 | 53; 22 | 53; 8 |
| 2 | | 34; 34 | 33; 0 | 33; 0 |
| 3 | | 6; 6 | 4; 0 | 4; 0 |
| 1 | as a drag | 56; 55 | 50; 17 | 49; 10 |
| 2 | | 28; 28 | 21; 7 | 21; 4 |
| 3 | | 4; 4 | 4; 1 | 4; 1 |

At first the count went no lower than -9. That only put off seed 6007's incident by four minutes. One honest receiver dropped out, and the other's range swept through the forgers' place for half a minute. The count now goes to -120.

On a fresh seed of that script, 5 of 180 sudden forgeries framed their victim, and none was confirmed. With one honest clock, 12 of 60 that began with the track were confirmed, and 15 drags. With two, it was 1 and 13.
`forgers` had one incident in 1,530 flight-hours on seeds 7000 to 7023. That was on 7006, unconfirmed, with three hearers.

**Cost.** Fewer true incidents are confirmed. On seeds 1 and 2, `everyday` went from 96.0 to 95.7%, `jamming-drag` from 92.9 to 90.2%, and the coasts by up to 3 points.

**What is left.** In the three that we read, either only the forgers had timed the aircraft so far, or one honest range met theirs twice running. Those messages are the very ones of a true spoof, and forgers who know
an honest receiver's site could always arrange the second. But where a second honest clock disagrees in other messages, a better test could tell. Untried: asking that every recent hearer has been in a message that met.

## Meeting beyond chance

Over 45 s, more of those drags were confirmed. While a gap is small, four ranges nearly always meet, and a drag's growth needed no meeting at all.
Now growth confirms only with seven clocks. Four to six hearers must meet in eight messages running, where a gap under 3 km counts only with five, and one over 10 km counts fourfold.

| confirmed, of 60 victims, with 1; 2; 3 honest clocks | before | now |
| --- | --- | --- |
| as a drag | 26; 9; 5 | 12; 1; 0 |
| with the track | 11; 1; 0 | 11; 1; 0 |

As many are framed as before. On seeds 1000 and 1001, against 2335af33, true incidents confirmed fell from 97.7 to 96.5% in `everyday`, 92 to 87% in `jamming-drag` and 77 to 67% on `coast-14`.
Alerts within 30 s moved by at most two points in those, `coast-8`, `altitude` and `jamming`.

## Without any three

Meeting was the wrong test: three forgers alone need no meeting, and they can meet a fourth range by delaying their copies alike. Now a misfit or a drag confirms only after messages in which
over three of the ranges that meet must be wrong for the claim to be right. Those beyond three must add up to three, which takes five clocks. A false altitude with no step needs five such ranges.

| of 30 victims, with 0; 1; 2; 3 honest clocks | framed, before and now | confirmed before | now |
| --- | --- | --- | --- |
| suddenly | 26; 7; 0; 0 | 0 | 0 |
| with the track | 26; 29; 19; 1 | 26; 5; 0; 0 | 0 |
| as a drag | 28; 24; 16; 4 | 20; 3; 0; 0 | 0 |

**Cost.** On seeds 1000 and 1001, true incidents confirmed fell from 96 to 91% in `everyday`, 87 to 58% in `jamming-drag`, and from 35, 66 and 84% to 24, 52 and 68% on the coasts. That was a first, stricter count, in which one vague range agreed with all. A drag often opens unconfirmed.
Three tests had asked for `confirmed` at the opening, on evidence that forgers could give, and now do not.

As many are framed as before. Three forgers and one honest clock give the bytes of three honest clocks and one feeder that covers for a spoof, so sparing the first would let one feeder hide the second.

## When a spoof would need two liars

Two clocks that agree on the claim cannot acquit it: one feeder can agree with any honest clock. But if five ranges meet nowhere even without any one, a spoof would need two liars. Three accusers then convict nobody whom two clocks back.

| framed, of 60 victims, with 0; 1; 2; 3 honest clocks | without | with that rule |
| --- | --- | --- |
| suddenly | 45; 9; 0; 0 | the same |
| with the track | 45; 56; 42; 5 | 45; 56; 8; 2 |
| as a drag | 47; 50; 20; 7 | the same |

That was c37d55c7, and **it is undone**. An independent test flew whole flights, where forgers convict in any spell that lacks an honest clock: 43 of 54 were framed, against 44.
And with two feeders covering for true spoofs, 39 of 66 were alerted in 30 s, against 49. Our victims had flown for only 45 s.
A drag is convicted while its gap is so small that five ranges often meet, and forgers who know a site can meet that range at any size.

## Confirming across messages

The count of accusers needed five hearers of one message. But the question is only whether any three receivers could be behind all the pairs of clocks that contradict the claim, and those pairs may come from different messages.
A pair counts after three such messages running. On seeds 600 and 601, true incidents confirmed rose from 88.4 to 90.3% in `everyday`, 60 to 66% on `coast-14`, and 82 to 88% in `jamming-drag`.
Before that, 29 of the 62 unconfirmed ones that we read never had five clocks within a few seconds.

## Three against three

No promise asks for an alert that three feeders contradict. So we let three backers hold off as many accusers, where it now takes more.

| framed, of 60 victims in 90 s, with 2; 3; 4 honest clocks | without | with that rule |
| --- | --- | --- |
| with the track | 32; 6; 0 | 32; 1; 0 |
| as a drag | 20; 7; 0 | the same |

It spares 5 of 65, and was not taken. Two feeders can make a third backer of any honest clock by agreeing with it, so we expect the cost of the rule that was undone above. We did not measure that.

Tests: `test_forgers_who_frame_an_aircraft_that_one_honest_receiver_hears_cannot_confirm_it` in tests/core/engine/test_witnesses.py, and tests/core/engine/test_accord.py, where three forgers and one honest clock send the same receptions as a spoof and one liar.
