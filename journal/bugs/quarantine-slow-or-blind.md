# Some sick receivers are quarantined late, or never

Open. Found by the `sick` benchmark: 88% of clock jumps and 55% of gain steps are quarantined within 2 s.

A receiver's own copies are the evidence, and the model is published once a second. So a feed that runs late cannot be caught in 2 s: until its copies come, a world in which its clock
jumped and one in which it did not are the same to any detector.
Publishing sooner [was built and removed](../timing-evidence.md#quarantine-within-2-s): it gained 6 and 14 points, and changed no verdict, since
no one receiver's fault can suddenly convict or clear. Of ten clocks that jump on feeds which are 2 s late, nine are out
within 2 s of their copies coming. Such a feed is sampled a fifth as often. Sampling it more was not tried.

Never quarantined: one UUID at two stations with no counters, radios that are merged within 2.5 s of each other, and most invented signal
levels. Those were not worked on.

Tests: tests/core/learning/clocks/test_faults.py. One holds the limit: the two worlds publish the same bytes for 2 s, and then each sick clock is set aside, and no sound one.
That all ten are out within 2 s of their copies is expected to fail.
