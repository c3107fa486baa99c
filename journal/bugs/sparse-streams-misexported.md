# `export` doubled or dropped receptions of a sparse feed with no counter

**Limit.** Cured, but for two limits: a repeat and a copy can log the same rows, and then both are kept or listed. Doubling on a connection that has only just opened is a tested limit.
The tests of [stamps](../stream-stamps.md) had been given sixteen other aircraft, and a review ran them again without: 1 reception gave 2 rows, 5 gave 10, and 41 gave 40.

**Cause.** Export knew a connection's life only from its rows. With few rows, a slower connection looks just like a redial.
9566138 guessed that they were copies, and [lost receptions](restart-merges-repeats.md). Stamps guessed the opposite, and doubled them.

**Cure.** Ingest knows, so a stamp now gives five bits to its connection's age, and covers 13 positions instead of 15. A field of its own would have changed every reader of receptions.

- Two series of equal length are the same if both connections were open before they began, or if their stamps and intervals agree through two changes of level.
- A line-up is refused if it ends on one connection, though that outlived the other's next repeat.

In a model, 1,500 receivers each hear 1 to 30 positions: 9,551 in all, on a seed that we had not tuned on. Each cell is dropped / doubled. Unstamped rows export as in 9566138.

| the connections | levels within 0.5 dB: unstamped | now | constant level: unstamped | now |
| --- | --- | --- | --- | --- |
| a restart replaces both | 36 / 0 | 0 / 0 | 121 / 0 | 0 / 0 |
| a redial | 54 / 0 | 0 / 0 | 170 / 0 | 0 / 0 |
| an overlap of 3 s | 42 / 0 | 0 / 0 | 139 / 0 | 0 / 0 |
| one is 2 s slower | 3 / 132 | 0 / 0 | 240 / 1,193 | 0 / 0 |
| 7 s | 1 / 3,378 | 0 / 0 | 219 / 5,008 | 0 / 0 |
| 20 s | 2 / 3,476 | 0 / 0 | 99 / 5,512 | 0 / 0 |
| a move from a paused node | 263 / 0 | 0 / 0 | 1,092 / 0 | 0 / 0 |
| a move to a paused node | 58 / 0 | 0 / 0 | 283 / 0 | 0 / 0 |
| a node pauses 30 s after the other connection opened | 0 / 0 | 0 / **36** | 0 / 0 | 0 / **36** |
| the second is made to a paused node, and the first ends meanwhile | 38 / 984 | 0 / **1,550** | 202 / 881 | 0 / **1,550** |

**What failed.** Letting ages vouch for a paused node's rows dropped 20 and 92 on a move from it, since the feeder may have left long before they were read.
A thawing node now counts ages from its freeze. Exact ages dropped one at an instant redial, whose last frames were still on their way, so ages count for 2.5 s less.

**A paused node's new connection.** It seems to open when it is read, so it never seemed to overlap one that ended during the pause, and 39 repeats gave 49 rows. Now its first rows are the other's last
if their levels agree to the end, through seven different changes. Counting every change dropped 16 of 59 where levels ran in a cycle of four. The table is from before this.

**The limit.** A connection opens after the other's copy came, and brings a copy or two of its own. A redial, followed by a repeat, sends the same, so both rows stay.

**Asking the kernel.** A thawing node now asks when each new connection was made, and counts its age from 2.5 s after that. Trying it showed a loss that no test had: a feeder visits a paused node, and leaves before it thaws.
That connection seemed to exist when it was read, beside the feeder's next one, so repeats on the two were taken for twins.

Dropped / doubled in the model of test_stamps.py, on seeds 100 up, with one aircraft in view and levels within 0.5 dB. Sparse feeds have up to ten positions, 4,564 in all; steady ones 16,802.

| the second connection is read at 45 s | sparse: age from the read | exact age | **less 2.5 s** | steady: from the read | exact | **less 2.5 s** |
| --- | --- | --- | --- | --- | --- | --- |
| made at 20 s; the first ends at 30 | 0 / 870 | 0 / 341 | 0 / 694 | 0 / 2,495 | 0 / 0 | 0 / 0 |
| made at 10 s; the first ends at 40 | 0 / 2,521 | 0 / 750 | 0 / 811 | 0 / 0 | 0 / 0 | 0 / 0 |
| made at 20 s; the first stays | 0 / 1,248 | 0 / 262 | 0 / 542 | 0 / 0 | 0 / 0 | 0 / 0 |
| a move from a path that is 2 s slow (read at 41) | 0 / 0 | 10 / 0 | 0 / 0 | 0 / 0 | 108 / 0 | 0 / 0 |
| a visit from 20 to 30 s | **61** / 0 | 0 / 0 | 0 / 0 | **114** / 0 | 0 / 0 | 0 / 0 |
| a visit from 20 to 35 s; the first ends at 30 | 32 / 836 | 0 / 341 | 0 / 709 | 116 / 2,489 | 12 / 404 | 0 / 577 |

The age alone dropped 14 in the first row, and 68 at a constant level: a row from before the second connection was matched with a repeat from after the first. So such a twin must have come once the second is known to have been open, or on a connection that outlasted the pause.
That still dropped 12 in the last row, where a backlog's last repeats were matched with the other connection's very first, whose stamps agree with anything. The rule now covers any twin with a shorter stamp.
Only the bold columns were measured with that, and these seeds found it, so they are not fresh.

**Dating it more closely.** The five bits rounded an age down by up to a fifth. A connection's first stamp has no hash, so it now holds the exact age. Doubled rows of 4,608 sparse ones, on seeds 300 up, with none dropped:

| each with those above it, but the third | made at 20 s; the first ends at 30 | at 10 s; at 40 | at 20 s; it stays |
| --- | --- | --- | --- |
| before | 591 | 755 | 433 |
| the exact age | 278 | 335 | 195 |
| a line-up may begin at the first row that both must have (replaced by the next) | 199 | 197 | 122 |
| the latest place in the older stream where the new one can have begun, by all aircraft's rows | 82 | 43 | 36 |

**Random plans then showed drops**, which the chosen ones had hidden. We drew 900: a first connection 0 to 2 s slow, a second to a paused node for anything from a moment to the end, and a third once both had ended.
Three aircraft in four repeat their bytes, and half the plans have constant levels. Dropped / doubled, of 934,198:

| | all aircraft together | each apart, as in the largest exports |
| --- | --- | --- |
| before | 1,139 / 7,456 | 1,046 / 8,130 |
| dated as above | 915 / 2,901 | |
| a visit is known to last only until it was made, not 2.5 s more | 582 / 2,972 | |
| a new connection's first rows must also agree in what follows them | 389 / 2,782 | 495 / 5,046 |

These plans found the last two changes, so they are not fresh. Merging a million rows, with every counterless connection new, went from 0.18 to 0.22 s.

**Open.** Most plans that still drop have a feeder leave a slow path. We infer that its old connection's last rows arrived with the new one's first, and a repeat passed for their overlap. One row of real overlap reads the same, and we have no rule
that keeps the one without doubling the other. The doubled rows are not all traced. Those of a connection's first 2.5 s, with nothing after them to go by, are a tested limit. No paused node is needed: a plain redial from a path that is 2 s slower drops 11 of 5,080 receptions, or 29 at constant levels.
At 2335af33 it dropped 20 and 47.

**Handing over.** Most of those drops had a plainer cause. Two rows that are the only ones of their bytes were joined even if their stamps differed, since a repeat would have come twice on one connection.
That does not hold if one came before the second connection opened, and the other after the first had closed. Such rows now need stamps that agree.
And where two connections overlap by less than a path can be slow, a line-up that nothing proves needs rows that came within 0.1 s, and must run to the end of one series.

Dropped / doubled, on seeds 500 up, with levels within 0.5 dB:

| the old path is | 1 aircraft (16,706 rows): before | after | 2 (33,456): before | after | 20 (84,074): before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s slower, with no overlap | 67 / 0 | 18 / 0 | 76 / 0 | 3 / 0 | 72 / 0 | 0 / 0 |
| 1 s slower | 37 / 0 | 23 / 0 | 40 / 0 | 8 / 0 | 34 / 0 | 0 / 0 |
| 1 s slower, and overlaps by 1 s | 7 / 0 | 3 / **296** | 21 / 0 | 0 / **461** | 38 / 0 | 0 / **268** |
| 1 s slower, and overlaps by 3 s | 1 / 0 | 0 / **187** | 21 / 0 | 0 / **74** | 38 / 0 | 0 / 0 |

The doubled rows are the price of keeping both in doubt. What still drops is a repeat that arrives with the old connection's last row, at the same level.
A true overlap of equal paths sends the same, and the tests require that to be exported once.

The first table's 36 are probably rounding: an age is known only to a fifth.

Tests: `test_a_sparse_feed_loses_nothing_and_is_doubled_only_by_dialling_a_paused_node` in tests/history/archive/test_stamps.py, and
`test_export_tells_a_copy_from_a_repeat_by_the_connections_ages` in tests/live/ingest/test_batcher.py. The limit's two worlds are in test_recording.py: `test_a_connections_only_row_is_kept_if_it_opened_after_its_twin_came`, and `test_a_connection_has_no_twins_on_one_that_ended_before_it_began`.

The table on handing over is from before [a further mend](two-redials-exported-twice.md).

**Whole streams.** An independent test on a cluster found those rules' price: feeders that redialled with 1 s of overlap on equal paths had 1,025 rows doubled, where 63459941 had none.
With both machines paused for 9 s, and each line lacking a tenth of its frames, 214 of 7,068 were. [One alignment of whole streams](../lining-up-streams.md) has replaced all the rules above.
In random plans it drops under half as many, and doubles a seventeenth. On a cluster, with overlaps of 1 to 2 s and two paused nodes, each of 11,124 receptions was exported once. The tests are in tests/history/archive/test_lining_up.py.

**Listing what was merged.** No rule is exact. Of 397,072 modelled receptions, this one drops 26 and doubles 1,004, a stricter one 15 and 1,771, and the strictest 2 and 47,951.
So the rule stays, and an export has two more columns: `logged_ids` and `logged_times` list every row that was taken for a reception. Those rows have the same receiver, counter and bytes, so nothing of them is gone.
The drops that are left are a limit: a repeat that arrives with the old connection's last row logs the same rows as an overlap of that row. One row is right in one world and two in the other, and the list is true in both.

The new test also showed that a frame which is no reception could be merged with one that had the same bytes, and take its place. Only made-up data had such a pair.

**The doubled rows.** With a quiet feed's second connection to a paused node, 406 of 23,187 receptions were doubled on 300 seeds, and none dropped. Of those, 387 were from that connection's first 2.5 s, and 19 were the last of the overlap.
A connection that missed such a message, and carried a repeat after the other had ended, logs the same rows. So both stay, or else the merged one is listed.

Tests: `test_every_logged_row_is_in_the_export_or_listed_there` and `test_a_repeat_that_cannot_be_told_from_a_copy_is_listed_with_it` in test_lining_up.py. `test_a_paused_nodes_row_that_may_be_a_repeat_is_kept_or_listed` has the two worlds of the doubling, and test_stamps.py shows that no other row is doubled.
