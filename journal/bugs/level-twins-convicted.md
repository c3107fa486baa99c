# Without clocks, two aircraft at one height on one address can get an incident

**Limit.** The incident is [never confirmed](../confidence.md), and its evidence names this cause. The two worlds are a twin that takes over, and a claim that jumps. Found by our own check of the rules for shared addresses.

Fourteen receivers without counters covered 900 km square, from no model, and every twin flew at the same height as the first. 21 of 1,400 addresses got an
incident, nearly all as an impossible jump. At different heights none of 700 did, nor with clocks.

As we read it, a thinly heard aircraft misses a few beats just as its twin comes into hearing, and a young model has little against the old place. Now a track
that was not well heard counts as left only if two of its last hearers hear the new one, or the hearers favour the old place. That left 14.

Asking for the same hearers of every track left 12, but missed jumps during which most receivers dropped out. Giving a thinly heard track four more messages in which
to return also left 12. With it, 88% of jumps were alerted in 5 s without clocks, against 91%, so we dropped it. Where the same few receivers hear both aircraft,
the receptions are those of a real jump until the first is heard again.

## Twins that were outvoted

In 72 more worlds, 4 of 7,200 addresses had an incident, and in all four the first aircraft had not fallen silent. Its messages were being outvoted, as the crowd went over to its twin.
Two feeders that hide a jump look the same afterwards, but not before: a twin's place is claimed while the old track still is. Such a place, with two witnesses in the last 5 s, is now no leap. That left 2.
Feeders would have to know a spoof's place in advance to abuse it, and clocks and the fingerprint would still convict.

Tests: tests/core/engine/test_broken_tracks.py, where the twin that misses some beats must stay unconfirmed.

A twin at another height that takes over on the very beat now gets an incident too. That is a regression, from alerting jumps whose altitude also jumps.
`test_a_twin_at_another_height_that_takes_over_on_the_very_beat_is_never_confirmed` in tests/core/engine/test_witnesses.py has that world. Without calibrated clocks its
receptions differ only in the heights from those of `test_without_clocks_a_jump_is_alerted_though_its_altitude_jumps_too`, so one of the two must be answered wrongly. The spoof is far likelier.

## Twins that appear at once

Those worlds' twins came slowly into hearing. Where one starts to send in mid-air, 39 of 4,500 addresses had an incident. We read eleven, and in each the first aircraft was still heard,
but outvoted. So their receptions were not those of a plain jump.

**Fix,** `_flies_on` in `jumps.py`. While the old track is still heard, its size alone convicts a jump only if one of that track's three latest hearers has left it for the new place.
Two feeders that keep a track going cannot stop the third from going over.

| fresh seeds | before | now |
| --- | --- | --- |
| incidents on 3,150 such addresses: 5 to 20 receivers, prompt, batched or slow | 21 | 15 |
| 660 jumps alerted, on 3 to 14 receivers | 650 | 650 |
| 360 jumps alerted, while two feeders keep the old track going | 351 | 350 |

We traced two that are left. In both, a receiver that heard both aircraft had missed the first for a few beats.

Tests: the last two in tests/core/engine/test_broken_tracks.py.

## Signal levels, tried and undone

A spoof moves the claim and not the aircraft, so each receiver should go on hearing it as loudly. d29cfaaf compared the old track's last tally with the first messages after the jump, and excused the jump if most levels had changed.

| no counters | without | with |
| --- | --- | --- |
| 480 twins made to take over, 20 receivers in 400 km: incidents | 435 | 276 |
| the same, 14 receivers in 900 km | 398 | 375 |
| jumps in `unbatched` and `no-clocks-untrained`: alerted in 5 s | 98; 81% | 98; 81% |
| 90 jumps that come with a step of 4 dB | 90 | **7** |
| 60 jumps during which the aircraft banks, by up to 6 dB | 47 | **14** |

Our simulators never bank, so it seemed free. An independent test found the last two rows within minutes, and it was undone: a spoofed aircraft that turns is far commoner than such a twin.

`test_a_twin_that_takes_over_as_loudly_with_no_counters_sends_just_what_a_jump_does` stages both worlds with the same receptions. No answer is right in both. Silence would miss the commoner world, so both get an unconfirmed alert that names the twin.
