# A regional spoof that a backlog hid is alerted at a few aircraft a second

**Open.** Found by an independent test of limits. 260 of 600 had their alerts after a minute, while the stream said `ok`.

**Cause.** Each suspect is proved alone, and each finding waits for a tick of its own. Nothing tells the gateways that a look is owed.

**Test,** expected to fail: in tests/core/engine/test_hidden_episodes.py.
