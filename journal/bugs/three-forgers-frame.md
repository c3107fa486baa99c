# Three forgers framed an aircraft that more honest receivers heard

Found by an independent test of detection: three forgers among 8 to 12 hearers got 2 of 25 honest aircraft an incident. In our own worlds it was 1 of 120.

**Cause.** Ranges that contradict a majority are set aside one at a time, each time the one whose removal helps the fit most. Three forgers pull that fit towards their place,
so the first to go were honest receivers that stood beside them. The search then gave up, and kept every range.

**Fix.** If it gives up, ranges are taken out by their distance from the median, which three cannot move. A majority of four or more that then fits the claim is believed.
Where forgers are the most, [nothing tells them from a spoof](forgers-frame-aircraft.md).

Test: `test_three_forgers_frame_nobody_among_more_honest_hearers` in tests/core/engine/test_accord.py.
