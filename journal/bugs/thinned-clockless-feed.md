# A feed with no counter, on a line that is too narrow, is taken to be listening

**Open**, for a line that stays narrow and is under 2 s behind. It is cured for a line that narrows. What is left loses nothing that reached the cluster, and has given no wrong verdict or alert in our worlds. If the line never stops, readsb drops chunks and its frames are seconds old, yet they arrive evenly.
Of 600 frames a second on a line for 200, uptimes vouched for 7,325 dropped ones in 20 s.

**Cure,** in `spans.mind_flow`. With a counter, a span already ends once the lag would fill readsb's buffer. Without one, the frames by which a feed is short of its usual flow stand for that queue.
A tenth of the flow, or 50 frames a second, is allowed for traffic, so quiet feeds are never doubted. The same run now vouches for none, nor does 1,500 on a line for 1,000.
At first it still vouched for 29: readsb goes on dropping for 2 s after its buffer was last full, and we counted those from the check before.

**A line that stays narrow** shows intake nothing. But its buffer is full, so other receivers' copies show it to be behind, and the model knows that from 1.8 s. The fingerprint still counted its silence up to about 3.6 s, and now does not.
With 10 of 30 feeds 3 s behind and dropping 60%, three worlds had 28 receivers in quarantine, and now have none. Neither had a false incident or a far claim clean, and both alerted 46 of 75 spoofs.

**What is left.** A line for over about 800 frames a second is less far behind, and sends what a deafer receiver would. It is taken to be listening, and is learned as that deaf.
At 1.2 s the same worlds had no false incident, none of 44,078 far messages clean, and 60 alerts.
readsb's pings would measure the queue, and have not been tried. The cost of the cure is the other world: a busy feed whose traffic really falls by half gives no evidence by silence for a minute or two.

Tests: `test_no_span_covers_a_chunk_that_readsb_dropped`, and the one after it, in tests/core/intake/test_uptimes.py. A line that was always narrow is an expected failure there. tests/core/engine/fingerprint/ has such lines in test_evidence.py and test_limits.py.
