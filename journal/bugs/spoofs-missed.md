# Some well-heard spoofs are alerted late, or never

Open without clocks, and where hearers are too few. An error that the type code declares is a limit: poor navigation gives the same bytes. Known from the project's own simulations, and from independent ones.

We measured it again in the independent simulator, for aircraft with four hearers. With clocks, 125 of 127 drags and 124
of 124 freezes were alerted in 30 s, as most traffic was spoofed and four receivers dropped out. Without clocks, 80 of
85 aircraft that entered 200 km out were alerted in 30 s. Of 120 jumps that [also dropped their altitude](jump-with-altitude-missed.md), 16 were never alerted.

A [shorter memory with a lower bar](clockless-rare-false-incidents.md) took the 80 to 83. In replays, more weight for levels alerted three times as many
spoofs just over 100 km out in 30 s in that simulator, but doubled the worst case against [an honest aircraft](shaded-antennas-convict.md). Lower bars for the fingerprint were [tried before](../fingerprint-thresholds.md), and convict
honest aircraft.

Asking [more of a clockless clean](clockless-false-clean.md#measuring-how-much-lasts) left the script at 82.

We read the tallies of the four aircraft in 90 that the test still misses. In each, a rival leads by 8 to 20 nats at 30 s, where no honest track's lead passed 5.2. But most of that is silence, or one receiver's word,
so the case that may convict is 1 to 5, against a bar of 7. Giving crowds of any size the second bar, which few hearers have, would alert one of the four. We did not try that against shaded antennas, and left it out.

Drag-offs in a jam are alerted later than in 4e097ac: on seed 1000 of `jamming-drag`, 67% in 5 s and 86% in 30 s, against 78 and 88%. An [earlier study](../cost-of-the-fixes.md) traced nearly all
of that to [the margin at 680 m](error-under-680-m.md), without which honest errors of 650 m are convicted. It stays, and a [test of growth](../drag-offs.md) has since won most of that time back.

With clocks, [two more causes](../uneven-hearers.md) were found in real timing, and cured. Neither bears on the clockless test.

Tests: tests/core/engine/fingerprint/test_limits.py. That the aircraft which are missed are never clean must pass. That all are alerted in 30 s is expected to fail.
