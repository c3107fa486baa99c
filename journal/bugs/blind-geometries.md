# Some spoofs that few receivers can check get no alert

**Open.** Found by a review of the [limits that the manual admits](../../docs/detection.md#limits): a drag-off that only one far receiver can see, a spoof among receivers with no other traffic,
and without clocks a small jump on a shared address, or one that two feeders contradict and only two hear.

**Cause.** No one receiver may convict, and two senders may share an address. Each of these spoofs looks like an innocent case that those rules protect, so alerting it would cost false incidents.

**Two against two.** We staged both worlds without clocks: two feeders cover for a jump that two receivers hear, and two feeders invent a jump for an aircraft that two receivers hear.
Their receptions are the same, so any rule that alerts the first lets two feeders frame the second. Skywatch opens no incident, and the far claims are `insufficient_coverage`.
No cure was built for the other three, and their worlds were not staged.

**Tests.** `test_two_feeders_that_report_the_truth_cannot_hide_a_jump_that_two_others_hear` in tests/core/engine/test_outvoting.py is expected to fail. The one before it stages the two worlds.
