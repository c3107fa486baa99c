# A pulsing jammer's event ended while its victims were jammed

Found by an independent test of `score`. A jammer was on for 30 s and off for 10. It got four events, each of which ended as `recovered`, one in the middle of a pulse.

**Cause.** Each pause added its recoveries to the evidence that it had stopped. An aircraft that was struck again within a minute took nothing back.

**Fix.** Each new spell takes from the evidence, even one that is over before it joins. A pause of under 20 s lapses no mark.

**Test.** `test_a_source_that_pulses_is_one_event_under_one_mark` in tests/live/delivery/test_sources.py.
