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

## Only taught hearers convict

Until believed traffic has taught a receiver, its listed site is only its owner's word. So the fingerprint now convicts only if two of the hearers are taught, or the claim has jumped.

We first asked that most hearers be taught. But among many neighbours only some are ever asked: after three minutes, 38 of 80 receivers had a gain. A low aircraft is heard mostly by the others,
and 6 of 20 such spoofs were alerted in 30 s, against 13. Two taught hearers are enough to show where the rest stand.

**The earlier fix stays.** It names the sites, which the new rule does not. Taking it out would not bring back the alerts that it cost: where every aircraft claims to be over the mirror image from the first start, nothing is believed, so no hearer is taught.
That world sends what a list with no signs does, and both get `insufficient_coverage`.

Tests: `test_reach_names_them_where_too_few_aircraft_fly_for_levels_to` in tests/core/learning/radios/test_trials.py. The next has the second fix.
