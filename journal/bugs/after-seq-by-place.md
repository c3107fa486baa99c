# A spoof along the aircraft's own path gave late verdicts a wrong `after_seq`

Found by an independent simulator: a lone late message at either end of a 2 km spoof had an `after_seq` 8 to 14 too low, and a `time` up to 11 s out.

**Cause.** `hindsight.find_gap` let a message's place overrule its time. Such a spoof claims each place twice, and the wrong pass was taken.

**Fix.** A place may move a time only as far as that time can be wrong. And it counts only if the claims on both sides lead steadily away from it, with no return, jump or time to turn.

`python -m benchmarks.guesses 201 202`, before (1c4dd77b) and after:

| flight, and its late copies | late verdicts | wrong `after_seq` | `time` over 3 s early | with an `after_seq` |
| --- | --- | --- | --- | --- |
| retracing, with counters | 2,005 | 91 to 0 | 118 to 0 | 87 to 78% |
| retracing, slow | 625 to 549 | 88 to 0 | 78 to 0 | 68 to 30% |
| retracing, undated | 2,041 | 92 to 5 | 233 to 155 | 71 to 38% |
| circling, slow | 441 to 394 | 1 to 1 | 0 | 29 to 3% |
| straight, slow | 624 to 572 | 1 to 0 | 0 | 86 to 73% |
| straight, undated | 2,043 | 0 | 0 | 95% |

**Second fix.** A connection's frames are in order. So once the places in an undated backlog step back, they no longer date it, and its `after_seq` is null.
On the test's seed, of 994 late verdicts, the one wrong `after_seq` went, and 103 times that were over 3 s early became 26 or fewer.

**Two worlds.** A backlog with no counter that begins after the claim has stepped back, into a stretch that nobody else heard, sends what an honest flight heard that much sooner would.
The engine answered for the honest flight, so in the other world `after_seq` was too low. No rule can tell them apart, as their input is equal.

**Third fix.** An undated message's `after_seq` is null if any later gap has room for it. That is dear: of an honest counterless backlog, 3 to 14% keep one, where over 80% did.
Its position and its `clean` stay. A `clean` is safe in both worlds, as its resolution grows by all that could have been flown meanwhile.

**What is left.** `time` cannot be null, and is promised only as best known. It stays the honest flight's, which is too early in the other world. The one circling case was not traced.

Tests: tests/core/engine/test_guesses.py stages both worlds. It also lets at most 3% of a retraced path's undated messages be dated over 3 s early, a bound that was set after seeing 26 of 994.

**Still open.** An expected failure beside that test allows no message over 3 s early. The two worlds cover only a backlog that begins after the step back, and nothing shows that all of these are such.
They are not: of 81 on seeds 0 to 2, 20 came before their stream showed any step back, 42 after one of under 0.75 s, and 19 after a plain one.

**A claim can step ahead too.** It then lands in a later gap, and its `after_seq` is too high. Seeds 2 to 9 had 5 wrong of 350 told, four of them from a claim that was ahead. A second expected failure stages it.
Tried: null for every undated message. Three cases of test_late.py then fail, which ask for one. Untried: null also if an *earlier* gap has room.

**Cure.** With [counting and proof](../counting-and-proof.md), a place alone gives neither an `after_seq` nor a `time`. An undated message is published by its arrival, with the basis `arrived`.
That is true in both worlds, which tests/core/engine/test_guesses.py stages for a claim from behind and for one from ahead. The cost is that an honest undated backlog has no times of sending.
