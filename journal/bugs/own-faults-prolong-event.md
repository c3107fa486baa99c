# Aircraft's own faults keep a spoofer's event open

Found by an independent test of a tower's work. It stayed open for 5 to 13 minutes after the spoofer had stopped.

**Cause.** A lone spell joined wherever it began among former victims, and each that joined took from the evidence of a stop.

**Fix.** Under the [one rule](../one-rule-for-events.md), its odds fall with that evidence, and with how rare its effect is among the victims.

**Test.** `test_faults_in_its_area_do_not_keep_an_event_open` in tests/live/delivery/test_one_source.py.
