# Some spoofs that few receivers can check get no alert

Open, with no cure tried. Found by a review of the [limits that the manual admits](../../docs/detection.md#limits): a drag-off that only one far receiver can see, a spoof among receivers with no other traffic,
and without clocks a small jump on a shared address, or one that two feeders contradict and only two hear.

**Cause.** No one receiver may convict, and two senders may share an address. Each of these spoofs looks like an innocent case that those rules protect, so alerting it would cost false incidents.

**Test.** `test_two_feeders_that_report_the_truth_cannot_hide_a_jump_that_two_others_hear` in tests/core/engine/test_outvoting.py is expected to fail.
