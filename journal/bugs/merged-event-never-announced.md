# An operator's incident was in an event of which it got no notice

Found by an independent check of the promises under load. An incident closed in an event that merged a moment later, before its first notice. Its operator was told of neither event.

**Cause.** The heir took over a merged event's counts and aircraft, but its operators only by the alerts of the incidents that were still open.

**Fix.** It takes over the operators too, and the time of the last suspect message.

**Test.** `test_an_operator_whose_incident_closed_before_a_merger_is_told_of_the_heir` in tests/live/delivery/test_area_events.py.
