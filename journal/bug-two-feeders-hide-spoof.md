# Feeders that report false positions can hide a thinly heard jump

Open in part. Found by an independent test of hostile feeders: two that reported every address 30 km north and 50 km south hid 1 of 38
spoofs. All of this is without clocks. It had four causes, and the first two were mended before the others were traced.

| cause | change |
| --- | --- |
| An address has two tracks. A liar held one, and it and the jump's new track kept pushing each other out. | What one receiver heard displaces nothing that two heard in the last 3 s. |
| Feeders that go on reporting the *true* position put extra frames on the track, which then passed for a backlog. | A crowd's own pace vouches for the track. |
| A feeder that guesses a frame's bytes and sends it early misdates the crowd's copy. That one hurried message ended the crowd's run, and a jump in the next 3 s was never tested. | The run is a credit of up to 16, and a hurried message costs 5. A backlog hurries many, and still empties it. |
| The track last placed is protected while feeders are in doubt. With no crowd that could be the liar's, so the jump pushed out the track that it had left. | Only a track that two receivers heard is protected. |

We had guessed that the rest came from a false frame continuing the old track after the new one began. Dumping both tracks at
each verdict showed the last two rows instead. Forgiving any hurried message that fits the track was rejected: a backlog that drains
at a steady pace fits too.

Jumps of 20 km with three hearers, alerted in 10 s, in 40 worlds of an independent simulator:

| the two feeders report | before the last two changes | after |
| --- | --- | --- |
| nothing false | 1,151 of 1,151 | 1,151 |
| the true position | 1,146 of 1,151 | 1,150 |
| 30 km north and 50 km south | 1,148 of 1,150 | 1,149 |

The one that is left has three hearers on average, and often two. The liars' frames then pass the true ones, which get late verdicts. With two to three
hearers, 192 of 208 and 201 of 209 were alerted, against 197 and 199: two receivers against two is no crowd.

Script: tests/finds/verdicts/two-feeders-hide-spoof.py. Tests of what was mended: tests/core/engine/test_outvoting.py.
