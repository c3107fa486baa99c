# Feeders that moved while they were behind had messages judged twice

Cured, but for the limit at the end. Found by accident: a run of the `overload-shards` fault shared its cores with three compilers. 28 of 196,315 messages
got two verdicts, 30 were misordered and 65 late verdicts misplaced, though [standing queues](never-catches-up.md) had just been cured.

**The trace.** In the extra verdicts that we looked at, every copy had a counter, and was dated at its arrival, up to 5 s after its sending. I first blamed the guess at a GPS stamp's format, since a
feed that trickles could fool it. But the exported receptions, run through one intake, gave none of those errors. The record of connections did: the load was 4 s behind when a
node on a machine that was called slow sent feeders on, and 43 dialled again. The next node had never seen their counters, so it took 4 s of delay for none.

| option | verdict |
| --- | --- |
| Do not move a feeder that is behind. | Not built. These had been prompt 3 s before, and a crash moves them anyway. |
| Hand the clock over as a feeder is sent on. | Not built, for the crash, and because a feeder dials in 0.1 s. |
| **Nodes keep telling each other every proven counter's floor.** | Kept. It is 29 bytes a feeder every 15 s. A move is then like a reconnection to the same node, which always kept the clock. |

A recalled floor comes with a presumed queue. Otherwise a delay that stands for 5 s would be taken for a pause of the counter, as the new node never saw it grow.

With a third of 50 receivers moving every 30 s, and about 36,000 verdicts, on three seeds. The first was used in the work:

| feeds behind by up to | | judged twice | misordered | wrong `after_seq` |
| --- | --- | --- | --- | --- |
| 3.5 s | before | 116, 72, 61 | 1, 18, 0 | 42, 68, 4 |
| | the floor alone | 8 | 2 | 18 |
| | and the counter's format | 0, 1, 0 | 0, 0, 0 | 0, 0, 0 |
| 24 s | before | 327, 385, 332 | 60, 264, 295 | 1,807, 5,856, 2,853 |
| | the floor alone | 188 | 87 | 2,892 |
| | and the counter's format | 0, 11, 0 | 0, 37, 0 | 0, 879, 0 |

Without the format, a GPS receiver's first frame counted as a change of counter, which undid the proof. Two such receivers made nearly all of that row.

One of two equal messages also had no verdict, where only one counter showed two, one on each side of its move. Its first copy had come after the message closed, and was not noted.
It now is, for an aircraft that repeats itself.

A recalled floor was taken for a restart if the new connection's first frame had been heard just before that floor's last arrival. Such frames are now allowed for.

**The limit.** A counter that no node has yet proved and told of gains nothing. That takes up to about 25 s from a feeder's first connection. In the second seed one receiver was misdated from its first
move on, probably for that reason. With no prompt frame ever, a feed that is 4 s behind and a counter that began 4 s later give the same bytes. See [slow feeds](slow-feed-second-seq.md).

**Since then** the zeros date such feeders, and identity rests on counting. So nodes [no longer tell each other floors](../what-each-estimator-earns.md).

Tests: those about moves in tests/core/engine/test_overload.py.
