# One source in thirteen does not get exactly one event in 10 s, and a false event is not ruled out

**Open.** Found by the check of [the rule for events](../one-rule-for-events.md), which has the figures. On fresh seeds 113 of 122 sources got exactly one event within 10 s, where 95% is wanted.
There was 1 false event in 1,872 flight-hours with trainers, lone spoofs and silences: five lasting faults that lay close together. A 20 km jammer's event can end and reopen across a lull in traffic.

The nine misses are not traced. They show only in `benchmarks/interference.py`, and no test does yet.
