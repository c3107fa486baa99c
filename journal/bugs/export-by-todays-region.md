# An operator's export had verdicts that it was never sent

Found by an independent reading of the documents, which stated it as a rule.

**Cause.** Rows were filtered by the operator's region of today. A new operator, or one with a new region, got that region's whole past.

**Cure.** Each tick names the regions that routed it by a digest, and the registry's log has every region. `live/gateway/past_regions.py` joins the two. It reads ticks' summaries only for rows that some of the operator's regions have and some do not.

The first cure let a new operator with a revoked one's id export 483 verdicts of its predecessor's region, as an independent test of clients found. A revocation now ends the past.

A restore begins a new registry log, so ticks from before the backup went by the region at the backup. We thought that backups would have to carry more, but they had the whole log already. The new log's first entry now lists each change of region, without webhooks. It grows by every region that an operator has had.

**An export is not a copy of the stream.** In that test it lacked 512 of 1,478 streamed track points and one revision, and had one verdict more. By the code, that follows from what each promises.
An export has each row whose own place is in the region. The stream sends a revision wherever its first verdict went, a row with no place by its hearers, and an incident's track wherever the aircraft goes. A later test traced all its differences from 9,784 streamed verdicts: 32 rows with no place, and one revision whose first verdict had gone elsewhere.

**Tests.** `tests/live/gateway/test_past_regions.py`. The old test in `tests/cluster/test_own_exports.py` asserted the bug: it added an operator, and expected its region's past. It now expects nothing, and its comparison of rows is made on a cluster whose region changes between two feeds.
