# Letting strangers join

Until now an administrator vouched for every receiver. The detector's rules count receivers: two corroborate, and three outvote one or two.
With open joining one person can be a thousand receivers.

## What a newcomer counts for

| option | outcome |
| --- | --- |
| A small weight, capped in sum | Rejected on paper. Every rule that counts witnesses would need it, and a cap that is safe for all of them is zero. |
| All newcomers count as one witness | Rejected on paper. One witness is still enough to corroborate a proven liar, and the stranger chooses what it says. |
| **Set aside, as a liar already is** | Kept. It is one more radio state, which reaches the engine through the saved model, so verdicts replay. |

Reading the code found four ways in which a receiver that is set aside still had a say. Each is closed:

- It took one of the 256 seats of a square's silent witnesses, and a share of its neighbour's say.
- Its copies could fill a message's 1,024 places before the proven ones came. Those of any receiver that is set aside now stop at half.
- Its copies took part in the trials of mirrored sites. Newcomers' copies are now taken out before any learner sees them.
- With no clock, its share of the samples would only grow. Newcomers now share a fixed number.

`test_probation.py` gives each of 40 receivers ten doubles at other receivers' sites. The same aircraft get incidents, and the shares of `clean` and `suspect` stay within a tenth. That attack
is crude: the doubles do not fit their timestamps to their sites. It need not be cleverer, since nothing reads them.

## Getting out, and a mistyped site

A receiver that is set aside gets no clock, so the survey would find a mistyped site only after probation, a day later. Letting newcomers have clocks would let them bend their neighbours'.
So they have a check of their own, which reads proven clocks and writes nothing: one robust fit of place, offset and rate to a minute of messages.

`python benchmarks/auditions.py`, on seeds 1000 to 1002:

| typed | newcomers | agrees | misplaced | too few aircraft |
| --- | --- | --- | --- | --- |
| right | 27 | 18 | 0 | 9 |
| 2 km out | 6 | 0 | 6 | 0 |
| 11 km out | 6 | 0 | 3 | 3 |
| 111 km out | 6 | 0 | 6 | 0 |

The 15 sites were found to 26 m at the median and 233 m at worst, all inside their stated radii. Simulated claims are better than real ones, and no real receiver has been through it.

On a running cluster over HTTPS, Chromium joined with a latitude 11 km out, and readsb fed a simulated radio with the page's own line. The page offered the right site after 11 s,
21 m from the truth. With `--hours 0` the receiver counted 41 s after that was accepted (one run).

At first each move was measured by itself. On a running cluster an owner then took a proven receiver 94 km in ten steps, within seconds, and it stayed proven. So moves add up.
The sum needs no anchor that an administrator's move would outdate. Its price is that a slip of 6 km and its undoing begin a probation.

Probation is kept in the registry and not in the model, so that its end is in the audit log, and an administrator can end it.

## What it does not do

Whoever has one real radio can work out the timestamps that any nearby site would give. Such receivers pass. The limits on the rate of joining, the day's wait and
invitations make that slow and visible, and do not prevent it.

The page's figures come from the samples that the calibrator already has, when they are asked for. Running counts for 60,000 receivers would cost work every second, for pages that are seldom open.
The price is that `incidents_helped` starts again with the calibrator.

## As built in 0.6

The calibrator checks it against the last minute's messages that two proven receivers heard, from six aircraft or more. Its counter must fit one steady clock within 1 km of its
listed site. If it has no counter, they must be within its horizon. Probation ends once its time is up and it has passed 60 more checks than it has failed, which takes ten minutes or more
(three checks with `--hours 0`). It begins again once the owner's moves add up to over 10 km.

On three simulated worlds (`python benchmarks/auditions.py`), after a minute, 33 of 45 newcomers had shared enough aircraft. The 18 of those at their listed sites all agreed.
The 15 that were 2 to 111 km out were all found, to 26 m at the median and 233 m at worst.
