# Among spoofed neighbours, a bad fix of under a second opened an incident

Found by `benchmarks/second_look.py`, and [first cured only without clocks](../bad-fix-among-neighbours.md). With clocks, every staged bad fix of 1 to 300 km still opened an unconfirmed incident.

**Cause.** In an area of spoofing, a jump was tested at its second message. Arrival times then prove the claim false, but only waiting tells a spoof from a bad fix.

**Fix.** A jump must outlast a bad fix everywhere. An aircraft that flies into a known attack is alerted about a second later. The third bad fix running still counts as a spoof that flickers.

Test: `test_a_timed_bad_fix_among_spoofed_neighbours_opens_no_incident` in tests/core/engine/test_witnesses.py.
