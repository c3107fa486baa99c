# A jumping aircraft's verdict can name a place thousands of kilometres from its claim

Open. Found by an independent test of 713cac0.

- **Promises:** `lat` and `lon` are the claim, or null. An operator is sent every verdict that claims its region.
- **Trigger:** a claim jumps 150 or 600 km and back. It is more frequent if its hearers' feeds stall, and come back 0.4 s apart.

In such a stall, 9 of 20,101 messages had such a verdict. One claimed 56.02 N 6.40 E, and its verdict said 14.02 N 46.01 W. The operator of the claims was sent none of them.
All were late or `outvoted`, and `insufficient_coverage`. Two were then revised to `suspect`, at the same wrong place.
The same sky with no stall had none. With ingest paused instead, another had one.

**Likely cause,** from reading the code. Two frames from either side of a jump can pass for a CPR pair in a distant zone.
`tracks.place` asks `pairs.is_ghost` about such a pair, and `aside._decode_by_pair` does not.

**Test:** tests/finds/record/jump-decodes-far-away.py. Two runs showed 5 and 22 in 14,755 messages, and one with no stall showed 1. A run with jumps of only 150 km showed none.
