# The end of an unseen spoof named the false track as true

Open in part. Known from the project's own simulations. Without clocks a spoof of 20 km cannot be seen, but its end is an impossible
jump. The alert gave the old track as the true position, with a radius of about 1 km, and said that the claim was out.

The start of a spoof gives the same receptions, to within what the fingerprint can see. So the incident must open in
both cases or in neither, and the aircraft was spoofed in both. What was wrong was taking a side. Unless the old track
had been confirmed more finely than the jump, or the hearers clearly favour it, the alert now says that either may be
false, and its radius covers both. True positions inside their radius went from 99.7% to 100% in one world without
clocks.

Two things have no fix. The honest messages after such an end are `suspect` for 30 s. And an incident under 50 km is
never cleared without clocks, since no verdict is fine enough to see its offset.

The fault rig saw the same with clocks, on an aircraft that only one or two receivers heard. It was frozen for 44 s with no alert, and the leap of 2 km back opened an incident 15 s after the spoof's end.
Excusing a leap from a claim that stood still would hide the spoofing of a hovering helicopter, and would leave this real spoof with no alert at all. So it was not built.

Tests: tests/core/engine/test_broken_tracks.py, where the first of those two is expected to fail.
