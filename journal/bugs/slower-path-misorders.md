# A slower second path puts messages against both orders

Found by an [independent check](../fault-checks.md#an-independent-check-of-4215cf8f), in which a fifth of the receivers had a second connection that was 0.3 to 1.4 s slower than their first.
Of 229,856 messages, 22 were numbered against both orders, and nine repeats had a third `seq`. All came while a first connection's node was cut off, frozen or down, and all had a hearer with a slower path.
Just after one repair, an aircraft's messages were dated 0.7 s early, and one had a wrong `after_seq`. Another run had 14 spare verdicts, and two receptions of repeats were exported twice.

**Cause.** Intake cannot see a steady delay, and the model had one delay for each receiver, which it learned from the faster path. Once only the slower one delivered, its copies were dated too late,
yet as surely as before. A message that only such receivers heard then seemed to follow the next one, and took a `seq` where it should get a late verdict. The stalled log later showed that it had come first.
Learning clips each error, so that stalls do not move it, and the faults lasted for the whole cut. [Receipts](../second-copies.md) are not the cause: staged offline, 61 pairs were out of order without them and 56 with.

**Cure** (`model/paths.py`). The model names the path that a delay is for: its connection, and its *floor*, which is a copy's `server_time - lag_s` less its counter.
One counter stamps both connections, so the other's very first copy shows how much slower it is. That *detour* is added to the delay. A copy whose path cannot be told is unsure.
Learning moves to the new path after four sampled copies in a row, which takes about 4 s.

| option | verdict |
| --- | --- |
| Ingest nodes compare floors, and add the difference to the lag. | Not built. It does nothing for a redial onto a faster path, or for a floor that intake lifts. |
| A delay for each connection. | Not built. Receipts drop second copies, so nothing could learn it before it was needed. |
| Every new path is unsure until it is learned. | Tried. At 1.4 s on seeds 1 to 3, 197 misordered became 11, and 609 late verdicts 451. |
| The same, but dated by its detour. | Kept. Those became 0 and 96. |
| A floor that rises on one connection is a detour too. | Tried. It gained nothing: 478 late verdicts against 466. |

`python -m benchmarks.changing_paths 41 43`, on fresh seeds: 91,782 messages a row. A third of the receivers take the slower path for 60 s, and then the faster again. Each cell is before; after.

| | slower by | against both orders | spare verdicts | wrong `after_seq` | late verdicts |
| --- | --- | --- | --- | --- | --- |
| second connection | 0.7 s | 89; 0 | 10; 0 | 0; 0 | 368; 9 |
| | 1.4 s | 152; 0 | 0; 0 | 0; 0 | 533; 95 |
| an only connection redials | 0 | 0; 0 | 0; 0 | 0; 0 | 7; 7 |
| | 0.7 s | 1; 0 | 10; 0 | 0; 0 | 353; 9 |
| | 1.4 s | 2; 0 | 1; 0 | 0; 0 | 492; 95 |
| one connection is rerouted | 0.7 s | 0; 0 | 20; 0 | 0; 0 | 144; 11 |
| | 1.4 s | 0; 0 | 1; 0 | 3; 1 | 233; 147 |
| second connection, no counters | 0.7 s | 19; 21 | 0; 0 | 0; 0 | 407; 157 |
| | 1.4 s | 92; 31 | 0; 0 | 3; 0 | 914; 326 |

No run had a silence or an alert. It costs 16 bytes a receiver in the model, and 2 on each sampled copy's 16.
On `everyday`, seeds 1400 and 1401, the 56 spoofs were alerted as before, and 74 of 1.1 million verdicts were late either way. The engine and learning took 2.9 µs a reception at best, against 3.0, on a machine whose runs varied twofold.

**A wrong guess.** We took a detour for sure. But a counter that steps between two connections gives the same floors. The calibrated clocks and the copy's time then agreed on a repeat, though both came
from that counter, and a world with sick clocks and restarts had 284 spare verdicts. `timings.py` now leaves detours out, and a detour widens its copy's spread until it cannot outrank another's time. That left none.

**Another.** A floor that was hours off also made a copy unsure. But only a sure time shows that a lie collides with the crowd's message, so two forgers with counters of their own
changed two verdicts in test_no_veto.py. No path is ten minutes slower, so such a counter is now a new one on the known path, as it used to be. So a restart that also changes the path is learned slowly.
Forgers can still seem unsure, by sending no counter on another connection, as they could by redialling. Untried: let `outvoting.collides` go by the receiver's learned spread.

**Open: no counter.** Nothing then measures the detour, so the faults remain for the seconds that learning takes. A rerouted connection with no counter is not noticed at all, and is learned as slowly as before.

Two later changes, which the table above predates, let the message's place decide instead. They remove most of these faults, but not all: the open test's 13 became 1.

- In `precedence.is_passed`, an unsure message with no counter is doubted for `SETTLE_S`, even if it has two witnesses, as long as its place is less than `SETTLE_S` behind.
- In `triage`, an aircraft's late verdicts void its places only if its last message was unsure too.

A third was taken out again: in `dating`, a copy on another connection whose detour cannot be told got no delay at all, like an unlearned feed's.
It ordered more, but judged a message twice after a redial, where nothing had been wrong. It is in the commit "Let its place order a counterless message from a path of unknown delay".
On one fresh seed, 977, with 29,787 messages a row and no counters. Each cell is before; with the two; with all three.

| | slower by | against both orders | spare verdicts | late verdicts | clean at once |
| --- | --- | --- | --- | --- | --- |
| second connection | 0.7 s | 10; 0; 0 | 0; 0; 0 | 79; 92; 90 | 3,735; 3,658; 3,629 |
| | 1.4 s | 21; 3; 0 | 1; 1; 1 | 215; 212; 166 | 3,332; 3,293; 3,260 |
| an only connection redials | 0.7 s | 0; 0; 0 | 0; 0; 0 | 77; 85; 85 | 2,729; 2,782; 2,785 |
| | 1.4 s | 0; 0; 0 | 0; 0; 1 | 205; 205; 162 | 2,823; 2,824; 2,834 |

At first the doubt held however far behind the place was. No test that ran noticed, but a staged jump back of 5 to 30 km, heard by unsure feeds with no counters, was alerted after 4.3 s
and not 3.8 s, or after 6.3 s if a sure feed heard every third message. With the limit, 36 staged jumps back gave the same alerts, at the same times, as before.

Tests: tests/core/engine/test_late_starts.py.

**A slow fix.** That test's last pair had nearly one place, so place said nothing. But the second came 0.17 s after the first, which no transponder does. Such a message from a new path is now late.
Going by the order in a shared stream was tried first, and failed: the numbered message held no copy from that stream.
Fresh seeds 978 to 980 still have one against both orders at each of 0.7 and 1.4 s, in 93,986 messages.

**With [counting and proof](../counting-and-proof.md),** nothing changes here: such a message keeps its order of arrival, and the copy that would belie it is in a stalled log.
Asking every message from a new path to prove its order left this test's pair, and made a frozen aircraft on a jittery feed late for good.

**Last cure.** In seed 980, a slow fix gave no place, and the slower path's copy came 0.44 s after the next message. A message with no counter and no shown order is now late if its feed's delay is unsure and it came within 1.5 s of the last.
That does not apply if the same connection brought the last, so no aircraft stays late. A new path, a feed that is behind and one that is not learned yet all count as unsure.

**When the faster path returns.** Seeds 41 to 46 still had 14 of 362,000 messages against both orders, with no counters. In 11, the last numbered message had come by the faster path, and was dated by the slower one's delay, so an older one seemed to follow it.
A place that is behind now counts if either of the two came by an unknown path. The other three are of slow fixes, which claimed one place twice.

**The limit.** A feed that seems steady can have just become slower. Until the stalled log comes, its copy is the same as a prompt copy of the next message, and making all those late would break the promise of 99.9%.
`test_a_copy_with_no_counter_whose_twin_is_in_a_stalled_log_is_late_unless_its_feed_is_steady` in test_order.py stages both. The benchmark counts these apart, as `order, held back`.

**Cure of the rest.** The engine is now [told when a log is held](../held-logs.md), and a message with no proof of its order is then late, however steady its feed.
