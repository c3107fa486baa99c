# One of two machines in a data centre could not rejoin without the other

**Cured** before any release. Found by an independent test of [counting by voters](../membership-by-voters.md). Of four machines in three data centres, the pair lost power and only one returned. It waited at the gate for good, where 0.6 joined in 10 s.

**Cause.** The gate asked for a spare voter of the servers' own group when that had an even size. We had reasoned that it already waited as long for each lane, but two machines of one data centre share no lane.

**Cure.** With just those four in its layout, it rejoins as in 0.6. That one case [rests on the layout](../membership-by-voters.md).

**Test.** In tests/storage/log/test_growing.py.
