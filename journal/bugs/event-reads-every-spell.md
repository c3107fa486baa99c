# An event's details and report read every spell that it has had

**Open.** Found by an independent test of limits. With 45,000 spells they took 0.4 and 0.8 s. A jammer that stays on for months should end in 503.

**Cause.** Both are worked out afresh from the index. They now wait their operator's turn, but are not bounded.

**The cure** needs a table in the index with a row for each flight of an event, and pages for the report. It has not been begun.

**Test,** expected to fail: `test_an_events_details_cost_no_more_as_its_source_pulses_on` in tests/live/delivery/test_one_source.py.
