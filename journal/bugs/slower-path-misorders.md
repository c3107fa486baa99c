# A slower second path puts messages against both orders

Open. Found by an [independent check](../fault-checks.md#an-independent-check-of-4215cf8f), in which a fifth of the receivers had a second connection that was 0.3 to 1.4 s slower than their first.
Of 229,856 messages, 22 were numbered against both orders, and nine repeats had a third `seq`. All came while a first connection's node was cut off, frozen or down, and all had a hearer with a slower path.
Just after one repair, an aircraft's messages were dated 0.7 s early, and one had a wrong `after_seq`. Another run had 14 spare verdicts, and two receptions of repeats were exported twice.

**Cause.** Intake cannot see a steady delay, and the model has one delay for each receiver, which it learns from the faster path. Once only the slower one delivers, its copies are dated too late,
yet as surely as before. A message that only such receivers heard then seems to follow the next one, and takes a `seq` where it should get a late verdict. The stalled log later shows that it had come first.
[Zeros](../dating-slow-feeds.md) do not prevent it.

We staged it offline, with 25,900 messages. A third of the receivers have two paths, and the faster is cut off for 60 s.

| the second path is slower by | against both orders | verdicts too many | the same, had second copies been dropped until the cut |
| --- | --- | --- | --- |
| 0.3 s | 0 | 0 | 0; 0 |
| 0.7 s | 61 | 19 | 56; 14 |
| 1.4 s | 101 | 20 | 101; 14 |

So [receipts](../second-copies.md) are not the cause. The errors run from the start of the cut to its end. No run had a silence or an alert.

**Untried.** A delay for each connection. Or treat a receiver's delay as unlearned when its first copies begin to come on another connection, so that places along the track decide.

Test: tests/core/engine/test_late_starts.py, expected to fail.
