# A short period's export could lack an id that a verdict names, or repeat its neighbour's row

Found by a review of the limits that the manual admitted. An independent test of exports also saw 13 rows in two adjoining periods, once; those were not traced.

**How it showed.** A reception came on two connections, dated 20 s apart, and its verdict named the later copy. An export of a few seconds had the reception under the other id, and the next period had it again.

**Cause.** For up to five minutes, an export read over 8 s beyond its period only for receptions with no verdict of their time. But nothing in a period shows that a row has no twin outside it.

**What failed.** Counting only verdicts that were issued within those 8 s left the case of one verdict on time and a spare one on the later copy. Reading just the verdicts round the period would miss a twin that no verdict names.

**Fix.** The short cut is gone. Every period is read with the ten minutes on each side, as longer ones were.

**Cost.** An export of one second does the work of one of twenty minutes, and needs its temporary room. With `--aircraft` or `--incident`, that is of those aircraft only.

**Tests.** In tests/history/archive/test_selecting.py, `test_periods_that_meet_have_the_rows_and_ids_of_the_whole_export` failed on all three seeds.
`test_any_selection_is_a_filter_of_the_whole_however_much_is_archived` draws periods, spells and boxes, and found nothing more.
