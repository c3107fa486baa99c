# A new operator with a revoked one's id read its alerts and notes

Found by an independent check of every promise. `west` was revoked, and added again with a region in Asia. Its new token read the European alerts, private notes, evidence, reports and audit.

**Cause.** All that is kept by the bare id. [Exports](export-by-todays-region.md) had been cured alone.

**Fix.** An id is one operator for good. A revoked one is refused with any other region, so it can still undo a mistaken revocation.

**Not chosen.** Ending the past at each revocation needs a case in every reader, and would cut off an operator that was revoked by mistake. Other people with the same id and the same region cannot be told from that one.

**Test.** `test_a_revoked_operators_id_is_not_given_to_another_region` in tests/cluster/test_edits.py.
