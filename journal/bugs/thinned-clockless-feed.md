# A feed with no counter, on a line that is too narrow, is taken to be listening

Cured for a line that narrows, and open for one that stays narrow. If the line never stops, readsb drops chunks and its frames are seconds old, yet they arrive evenly.
Of 600 frames a second on a line for 200, uptimes vouched for 7,325 dropped ones in 20 s.

**Cure,** in `spans.mind_flow`. With a counter, a span already ends once the lag would fill readsb's buffer. Without one, the frames by which a feed is short of its usual flow stand for that queue.
A tenth of the flow, or 50 frames a second, is allowed for traffic, so quiet feeds are never doubted. The same run now vouches for none, nor does 1,500 on a line for 1,000.
At first it still vouched for 29: readsb goes on dropping for 2 s after its buffer was last full, and we counted those from the check before.

**What is left.** A line that is narrow from the start, or for minutes, sends what a deafer receiver would. The feed is then taken to be listening, and is learned as that deaf.
readsb's pings would measure the queue, and have not been tried. The cost of the cure is the other world: a busy feed whose traffic really falls by half gives no evidence by silence for a minute or two.

Tests: `test_no_span_covers_a_chunk_that_readsb_dropped`, and the one after it, in tests/core/intake/test_uptimes.py. A line that was always narrow is an expected failure there.
