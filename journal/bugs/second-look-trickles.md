# A regional spoof that a backlog hid was alerted at a few aircraft a second

Found by an independent test of limits. 260 of 600 had their alerts after a minute, while the stream said `ok`.

**Cause.** Each suspect was proved alone, and each finding waited for a tick of its own. Nothing told the gateways that a look was owed.

**Fix.** Up to 100 suspects [share a case](../cheaper-looks.md), an engine and a report. A look that has been owed for 45 s makes the alert streams of that place say `stalled`, and is an alarm. The same run now has all 600 within the minute.

**Tests.** `test_a_look_proves_many_suspects_in_one_engine` in tests/core/engine/test_hidden_episodes.py, test_look_cost.py beside it, and tests/live/gateway/test_overdue_looks.py.
