# After a restore, operators could read the administrator's audit records

**Cured.** Found by an independent test of upkeep. A read-only token was shown the administrator's user and host, its operator's other tokens, and each webhook's host.

**Cause.** A restore copies the registry's records into the audit ledger. `/v1/audit` chose by `operator`, which there means whom a change concerns.

**Cure.** It also requires that a token made the change. That mends clusters that are already restored.

**Test.** `test_a_note_alone_changes_no_mark_and_takes_none_over` in tests/live/gateway/test_marks.py.
