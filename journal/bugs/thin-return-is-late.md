# When a thinly heard spoof ended, prompt messages got late verdicts

Found by the fault rig. Its schedule of an upgrade and a rotation broke "most get a seq", with 8 of 7,845 in one slice. We had blamed the upgrade, but all 8 were one aircraft's, and 7 came as its spoof ended.

**Cause.** The claim jumped 20 km back along its own path. Messages with two or three hearers took a `seq`, but for 7 s could not be placed, so the old track stayed the latest. Each lone copy was behind that track, and so was taken for a late or replayed one.

**Fix.** That rule is for a track that is still going. It no longer applies once the last numbered message is on no track, if a counter dates the copy after that message, and it is over 5 s behind by its place.

| | before | after |
| --- | --- | --- |
| late verdicts in that schedule, one run each | 8 of 32,025 | 2 of 34,520, and every promise held |
| late verdicts in 20 staged jumps | 35 | 16 |
| `python -m benchmarks.mixed_faults 8800 8829`: late, of 282,259 | 23,233 | 23,200 |
| the same: judged twice; misordered; misdated | 1; 0; 410 | 1; 0; 410 |

Lone messages that come before the jump has a `seq` are still late, since one feeder could be replaying them.

**Test.** tests/core/engine/test_thin_returns.py.
