# A pause of one virtual machine doubled verdicts, misdated them, and stopped every track

**Open** for [what is left](#what-is-left), and otherwise cured. Found by an independent test of the core under faults.

**How it showed.** One of three machines was paused for 2.9 s, and its clocks stood still. Up to 494 messages got two verdicts, and up to 9,183 verdicts were `sent` and 2.4 s early.
There was no track point for minutes, where the same freeze with running clocks gave 578.

**Cause.** The machine [learns the time again](paused-machine-keeps-old-time.md) within 2 s, and stamps frames with its old time until then. Three things followed from those stamps.

- A copy that arrives before its message was sent passed for another sending.
- The earliest arrivals set the level of all zeros, and a level never rose. So every feed on every node seemed 2.9 s behind, and the tracker skips such copies.
- The node's own floors fell. Once its clock was mended, all its frames had 2.9 s of false lag.

**Fix.** See [the design](../stamps-that-are-behind.md). The scorer dates such a sweep by its receivers' zeros, a level that has held falls only after 10 s of evidence, and a node whose clock steps puts its floors back.

In our run of the finder's scene, 138 messages had two verdicts and there was no track point. Afterwards none had, there were 577 points, and 98% of times stayed `sent`.

## What is left

- `export receptions` has the stamps that the node gave, so up to 2 s of its rows have a `server_time` that is early by the pause: 1,133 of 97,258 in that scene. The log is not rewritten.
- Until a woken node has read two counters that have zeros, or one prompt one, nothing shows its error. What feeds with no counter bring meanwhile is dated early, and can get a second, late verdict.
- A pause of under 0.5 s is too short to tell. Nor can a scorer on the paused machine, if it is still the writer. Nor can a second look or `rescore`, which read the recorded stamps. The zeros are then only doubted for 10 s.

**Tests.** tests/core/engine/test_wrong_stamps.py, whose last test is the expected failure for the second of those; the first of tests/live/scoring/test_wrong_time.py; tests/live/ingest/test_clock_steps.py; and two in tests/core/learning/radios/test_zeros.py.
