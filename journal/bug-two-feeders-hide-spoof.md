# Feeders that report false positions can hide a thinly heard jump

Open in part. Found by an independent test of hostile feeders: two that reported every address 30 km north and 50 km
south hid 1 of 38 spoofs.

We could not repeat it in either simulator for any aircraft with three honest hearers. It showed with one or two. An
address has two tracks, the liar held one, and it and the jump's new track kept pushing each other out. Its frames also
displaced the stray that the jump needed for a pair. Now what one receiver heard displaces nothing that two heard in the
last 3 s. In five worlds, spoofs lost to such feeders went from nine to three, all of one aircraft with a single hearer
on average.

We also found a worse form. Without clocks, two feeders that go on reporting the *true* position put extra frames on the
track. One hurried frame made it pass for a backlog, and its jump was never tested. A crowd's own pace now vouches for
the track. About half of the delays remained, where few messages have three hearers, or where a false frame continues
the old track after the new one has begun. Allowing that overlap gained little, and we dropped it. The script misses 1
of 89.

Two feeders can also still get a true message outvoted before its third copy.

Script: tests/finds/verdicts/two-feeders-hide-spoof.py. Tests of what was mended: tests/core/engine/test_outvoting.py.
