# Adding fields to a tick during a rolling upgrade

**Problem.** Verdicts gain `time_basis` and `vertical_resolution_km`, and listings and counts of aircraft gain six fields for area events. Stored arrays describe their own layout, so we expected the last release to read wider rows. It does from the log. But its gateways and dispatcher join the rows that a writer sends them as raw bytes, and would have misread every one.

| rows | choice | why |
| --- | --- | --- |
| verdicts | Put both fields in the six bytes of padding at the row's end. | The row stays 104 bytes with no field moved, so either release reads the other's. Nothing is converted on the hot path. Padding is stored as zero, so zero means "not stated". |
| listings and counts | Write the old layout until the upgrade is finished. | They do not fit, and are few. The new fields are zero meanwhile, which means unknown. A standby compares only the old fields, since the edition may change between a tick and its rerun. |
| the archive | Leave the two columns out until the upgrade is finished. | The last release's export needs one schema. Those verdicts then have null there, and replay does not compare the two fields for them. |

Writing both layouts under two names was the other design. It would have kept the new fields during an upgrade, but every place that cuts an outcome down would have had to cut both.

One byte of padding is left. The next field of a verdict needs the second row's treatment.

**Test.** `test_the_last_release_and_this_one_can_read_each_others_verdict_rows`, and the rolling upgrade in tests/faults/test_rolling.py.
