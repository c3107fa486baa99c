# A mark can lapse though its source has not changed

**Limit.** Found by `benchmarks/interference.py`. A faint source strikes the weakest receivers first, wherever they fly, and others as their signals fade. So its event can double in aircraft and in area, and lapse its mark as `grew`. That happened to 2 of about 250 events in ten minutes.

A source that is slowly turned up gives the same bytes. A needless alarm is the safe answer to both.

The same holds for a sky that suddenly has 45 unrelated spoofs a minute. They cannot be told from one attack in many manners, and are one event. Its mark covers no later one of them: 91 of its 104 members alarmed as [strays](event-swallows-spoof.md), and the rest came before its first notice or with it.

**Tests.** `test_a_source_that_strikes_further_in_time_may_have_been_turned_up_so_its_mark_lapses` in tests/live/delivery/test_sources.py, and `test_many_unrelated_spoofs_at_once_may_be_one_attack_but_its_mark_covers_no_later_one` in test_area_events.py.
