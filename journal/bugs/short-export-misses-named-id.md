# A short period's export could lack an id that a verdict names

**Open** for a message that was judged twice. Found by a review of the limits that the manual admitted, and shown in a test.

**How it showed.** A reception came on two connections, dated 20 s apart, and its verdict named the later copy. An export of a few seconds had the reception under the other id.

**Cause.** For up to five minutes, an export reads over 8 s beyond its period only for receptions with no verdict of their time. A verdict that was issued much later also counted as one.

**Fix.** Only a verdict that was issued within those 8 s counts, since it can name no later copy.

**Cost.** A short export of what was judged late reads twenty minutes of those aircraft.

**What is left.** If one verdict came on time, and a spare one names the later copy, nothing in the period shows that. Doubting every reception that no verdict names would find it, but every second copy is such a one, so each short export would read twenty minutes. No reception is missing, and a longer period has the right id.

**Test.** `test_a_short_export_has_the_id_that_a_verdict_names` in tests/history/archive/test_selecting.py. Its second case is expected to fail.
