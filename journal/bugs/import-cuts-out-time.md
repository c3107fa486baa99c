# `import beast` cut out long silences and stalls, so honest aircraft jumped

Found by an independent test of the importers. 2335af33 does the same, with exit 0.

| captures of 12 honest aircraft | frames misdated | false incidents, on three seeds | now |
| --- | --- | --- | --- |
| Six, whose host was offline for 630 s | over half, by 630 s | 9, 10, 10 | none of either |
| Two, and the busier one's radio stalled for 30 s | 57%, by up to 30 s | 7, 5, 5 | 1 to 5 frames, and no incident |

**Causes.** A step on of 600 s was taken for a jump in which no time passed, though a restarted counter goes back. So was a Radarcape's midnight.
And with two captures, either one seems to skip against the other, so the longer won.

**Fixes.** A leap of under a day is time that passed. It still ends a stretch, so other captures overrule it.
A way of laying the captures that cuts out time in which frames were heard is impossible, and loses to any other. If every way cuts out over 2.5 s, the import is refused.
That also catches a replay amid the overlap, which had put 86 of one capture's 425 frames 30 s out.

Believing every leap would have been worse than the bug for a capture that mixes two radios: each turn would add their whole offset. So a leap does not count if the clock was there lately, or soon comes back.

The first fix refused captures whose radios had each lost a second, and believed a stray first timestamp, or a GPS clock that found the time of day. A test of the fix showed both.
So a leap is also no silence at either end of a capture, or if some aircraft is within 2 km of where it was before it.

**A limit.** One of two counters steps on by 120 s. Or nothing is heard for 120 s, and the other counter stalls meanwhile. The files are the same. The silence is kept, since cutting it out would make aircraft jump in the second world.
Nor does a stalled counter show on which side of the stall its nearest unshared frames were. Those are the table's few.

Tests: `test_a_long_silence_keeps_its_length_even_over_midnight`, and `test_one_sound_capture_measures_a_stall_of_the_busier_ones` with the three after it, in tests/offline/importers/test_import.py.
