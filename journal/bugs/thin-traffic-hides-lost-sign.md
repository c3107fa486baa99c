# Without counters, a list that lacked its minus signs convicted thin traffic

Found by the slipped lists that we flew to check [another fix](early-spoof-unseats-sites.md). Eight to twenty sites round 52 N, 6 W lacked their sign and had no counters.
Under 12 to 40 honest aircraft, 13 of 15 worlds convicted most of them, from the seventh second on.

**Cause.** A mirror image within 1,500 km was left to arrival times, or else to each receiver's levels. Those need twelve aircraft, and many more under shadows. The fingerprint convicts first.

**Fix.** A new receiver with no counter is set aside once it has heard three aircraft, if its mirror image could hear them and its listed site could hear none. One claim in reach of the listed site ends that, and so can a hearing of levels.

In 240 worlds of slipped lists, a quarter of them there, false incidents fell from 897 to 48.

**Cost.** Sound sites with no counters and no saved model, whose every aircraft claims to be over their mirror image from the start, are set aside until levels clear them, which takes eight.
With 16 sites, all spoofs were alerted in 15 worlds of 16, after a median of 18 s. Before, it was 16, after 7 s. With four honest aircraft among 40, nothing changed.
An independent test of this change flew smaller worlds, 680 km out. Seven sites alerted 20 of 40 spoofs, after 132 s, and 16 sites under six aircraft none of 12. Before, all were alerted in 7 s, as they still are beside two honest aircraft.
We kept the fix: a lost sign is far likelier than that spoof, the sites are named, and no false claim is `clean`.

Those 48 were in two worlds, whose sites spread over about 200 km. Probably their eastern sites hear traffic that the listed ones could hear, as all do nearer Greenwich.

## Only taught hearers convict, which we undid

Until believed traffic has taught a receiver, its listed site is only its owner's word. So we let the fingerprint convict only if its hearers were taught, or the claim had jumped. That ended these false incidents.

| it takes | cost |
| --- | --- |
| most hearers | Among many neighbours only some are ever asked: after three minutes, 38 of 80 had a gain. Low aircraft are heard by the others, and 6 of 20 such spoofs were alerted in 30 s, against 13. |
| two hearers | Where every aircraft is spoofed from the first start, nothing is believed and nobody is taught. Seven such worlds of test_trials.py alerted none of their 40. |

The second was on main for a short while. Only the calibrator knows whether a slip could explain a receiver's traffic, so the cure belongs there.

## Seldom in reach

The first fix now applies if the listed site could have heard under half of the aircraft, and not only if it could hear none. The image must still be able to hear nine in ten.
So honest aircraft that are out of the image's reach protect a sound site as before. The first fix's cost stays: that spoof and a list with no signs send the same receptions.

Tests: `test_reach_names_them_where_too_few_aircraft_fly_for_levels_to` in tests/core/learning/radios/test_trials.py. The next has the second fix.
