# A pause in a spoof that only a backlog showed was part of its spell

Found by an independent test of [corrections](../correcting-incidents.md), before their release. Spoofs from 44 to 63 s and from 85 to 97 s are one incident and two spells. With the pause hidden, they were one spell of 45 to 97 s.
A spell whose recovery was hidden could also end `unheard`.

**Cause.** A finding had only its episode's two ends. Spells are parted and ended by clean verdicts, and a look's own are never issued.

**Fix.** A finding lists its stretches, each with the clean time after it. The tick passes those to the spells.

A look that finds just the known times of an incident still tells nothing of its recovery, so that spell may end `unheard`.

**Test:** `test_a_pause_or_a_recovery_that_a_backlog_hid_shows_in_the_spells` in tests/core/engine/test_hidden_episodes.py.
