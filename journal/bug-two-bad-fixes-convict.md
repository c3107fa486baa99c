# Two bad fixes in one stall can open an incident

Open. Found by an independent test of honest aircraft in stalled feeds.

- **Promise:** no incident comes of a lone aircraft's bad fix of a second or less.
- **Trigger:** two such fixes, each 150 or 300 km out, fall in one stall of its hearers' feeds, and the feeds come back one after another.

Ten feeds stalled for 12 s and came back 0.4 s apart. Of 24 aircraft with two bad fixes 7 s apart, 5 had an incident (10 on 4c47b90).
In the one that was examined, the four bad messages were `insufficient_coverage` at first, and were revised to `suspect` as more feeds came back.
There was none with one bad fix, with fixes 8 km out, or when the feeds came back together.

**Cause, from reading the code:** `late_jumps.weigh` adds every far message after the same clean one to one case, wherever it claims to be.
Two bad fixes make four messages over 7 s, which counts as lasting. The honest messages between them do not end the case.

**Test:** tests/finds/record/two-bad-fixes-convict.py. In one run 12 of its 40 aircraft had an incident, and none with no stall.
