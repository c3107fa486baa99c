# A jumping aircraft's verdict can name a place thousands of kilometres from its claim

The routing of a lone far frame is a limit. Found by an independent test of 713cac0.

- **Promises:** `lat` and `lon` are the claim, or null. An operator is sent every verdict that claims its region.
- **Trigger:** a claim jumps 150 or 600 km and back. It is more frequent if its hearers' feeds stall, and come back 0.4 s apart.

In such a stall, 9 of 20,101 messages had such a verdict. One claimed 56.02 N 6.40 E, and its verdict said 14.02 N 46.01 W. The operator of the claims was sent none of them.
All were late or `outvoted`, and `insufficient_coverage`. Two were then revised to `suspect`, at the same wrong place.
The same sky with no stall had none. With ingest paused instead, another had one.

**Cause.** Two frames from either side of a jump can pass for a CPR pair in a distant zone.

**Fix,** in `position/readings.py`. Each neighbour gives a late or outvoted message a reading, and a place is published only if just one is borne out.
In `python -m benchmarks.guesses 201 202`, wrong places fell from 143 to none, of 222,720 verdicts. Nulls in the stalled skies rose from 1.8 to 3.7%.
A cluster whose runs had shown 5 and 22 in 14,755 messages showed none.

**What is left.** A verdict with no place goes by its likeliest one. For a lone frame from 600 km away that is not the claim, so 2.5% of those verdicts were routed over a degree from it, as before.
One frame reads alike in every zone, so sending it to each reading's operator would give nearly all of them a foreign verdict.

Tests: tests/core/engine/test_guesses.py, which stages two lone frames a zone apart, with the same receptions. Both are `insufficient_coverage` with no place, and are routed to the reading nearest their hearers.
