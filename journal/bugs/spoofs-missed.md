# Some well-heard spoofs are alerted late, or never

**Open** without clocks, and where hearers are too few. An error that the type code declares is a limit: poor navigation gives the same bytes. Known from the project's own simulations, and from independent ones.

We measured it again in the independent simulator, for aircraft with four hearers. With clocks, 125 of 127 drags and 124
of 124 freezes were alerted in 30 s, as most traffic was spoofed and four receivers dropped out. Without clocks, 80 of
85 aircraft that entered 200 km out were alerted in 30 s. Of 120 jumps that [also dropped their altitude](jump-with-altitude-missed.md), 16 were never alerted.

A [shorter memory with a lower bar](clockless-rare-false-incidents.md) took the 80 to 83. In replays, more weight for levels alerted three times as many
spoofs just over 100 km out in 30 s in that simulator, but doubled the worst case against [an honest aircraft](shaded-antennas-convict.md). Lower bars for the fingerprint were [tried before](../fingerprint-thresholds.md), and convict
honest aircraft.

Asking [more of a clockless clean](clockless-false-clean.md#measuring-how-much-lasts) left the script at 82.

Fitting the misses at their true places showed two causes. Most claims needed a strong transponder, and every rival was held to that power, so that far receivers' silence told against the truth.
And a rival often led by 15 nats or more, of which one receiver had half. The second bar, for such a lead, served only few hearers. It now serves many, if they are trusted and far apart, and asks a lead for each tally, not in sum.
To pay for that, the main bar rises faster where the hearers stand in one city. These are from [the tally rig](shadows-favour-far-claim.md#options), on seeds that were tuned to:

| | missed in 30 s, of 1,500 entering 200 km out | false incidents: a shaded city; a shaded region; weak transmitters; lasting shadows |
| --- | --- | --- |
| as it was | 64 | 63; 64; 9; 0 to 2 |
| a rival may drop a strong power | 46 | 65; 67; 9; 0 |
| and the old second bar, for any crowd | 39 | 96; 85; 9; 0 |
| or a lower main bar for a young track | 22 | 81; 78; 11; 7 |
| or the new second bar, for any crowd | 25 | 79; 59; 8; 2 |
| **and the rules for a city** | not counted | 43; 55; 8; 3 |

None of them convicted an honest aircraft in our own simulator's worlds, about 1,700 hours. Letting rivals take any power doubled the false incidents.
Without the need for trust, a sky that was all out by one offset lost its most telling aircraft in 20 s, and the rest then [taught their offset](cells-learn-one-offset.md).
On fresh seeds, from 9000, the misses went from 50 to 18 of 876. False incidents went from 76; 64; 6; 0 to 60; 68; 5; 3. So there are fewer in all, but perhaps more under lasting shadows.
The test now passes on two seeds of three. On the first, one claim fits its silent receivers better than the truth does, by 6 to 17 nats, in a model that is 90 s old.

On 24 seeds of that test, 18 of 720 were not alerted in 30 s, and 9 of those not in 110 s. All flew at the network's edge, with a mean of 1.8 to 5.1 hearers a message, and only three had over four.
We guessed that the truth fell between two rivals, which are 125 km apart on the outer ring. With twice as many there, 17 were missed, so that was not taken.

Drag-offs in a jam are alerted later than in 4e097ac: on seed 1000 of `jamming-drag`, 67% in 5 s and 86% in 30 s, against 78 and 88%. An [earlier study](../cost-of-the-fixes.md) traced nearly all
of that to [the margin at 680 m](error-under-680-m.md), without which honest errors of 650 m are convicted. It stays, and a [test of growth](../drag-offs.md) has since won most of that time back.

With clocks, [two more causes](../uneven-hearers.md) were found in real timing, and cured. Neither bears on the clockless test.
So were [another three](../real-misses.md). What is left there is mostly one group of receivers that too few aircraft pass to calibrate, and drags that only one receiver can see.

Tests: tests/core/engine/fingerprint/test_limits.py. That the aircraft which are missed are never clean must pass. That all are alerted in 30 s is expected to fail on seed 1.
