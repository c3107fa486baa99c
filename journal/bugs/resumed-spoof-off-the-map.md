# A spoof that outlived its event was off the daily map

Found by an independent test of the clients. One of eight aircraft was unheard while their event ended, and was then spoofed for 170 s more. It was counted as affected nowhere, and the ended event's NOTAM moved its firm end on.

**Cause.** Its alerts still named the ended event. Such flights were no longer followed, but the report added their alerts.

**Fix.** An incident that is suspect after its event has ended leaves it, and the report ignores those alerts.

**Tests.** `test_a_spoof_that_outlives_its_event_stays_in_it_until_it_is_renewed` in tests/live/delivery/test_area_events.py, and `test_a_spoof_that_outlives_its_event_does_not_change_its_report` in tests/live/gateway/test_reports.py.

[Events were rebuilt on spells](../spells-and-events.md). Such an incident now leaves its event only when it is renewed.
