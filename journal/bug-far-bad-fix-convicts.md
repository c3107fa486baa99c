# One bad fix, far out, opens an incident if it waits in a backlog

Open. Found by an independent test of 713cac0.

- **Promise:** no incident comes of a lone aircraft's bad fix of a second or less.
- **Trigger:** the fix is 600 km out, and both ingest nodes are paused, for 16 and 18 s, while it is sent. All receivers have counters.

With no spoof in the sky, all 24 aircraft with one or two such fixes had an incident, and none of 24 whose fixes were 150 km out.
With no pause, none of the 48 had one. In the three examined, both bad messages were `suspect` at revision 0.
Ten feeds that stalled and came back 0.4 s apart gave no incident, in 24 aircraft.

**Likely cause,** from reading the code. `jumps._has_lasted` decodes every open message near the new track. In a backlog the honest messages
that follow the fix are open too. If that track is over half a CPR zone out, about 330 km, they decode a zone from where they are. So they
seem to have left the old track, and the jump seems to last. No distance between 150 and 600 km was tried.

**Test:** tests/finds/record/far-bad-fix-convicts.py. All 3 of its aircraft with one bad fix had an incident.
