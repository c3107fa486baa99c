# An authority or password that was slipped in during a rotation outlived it

An independent test of access left it as a lead, from reading.

**Cause.** Each machine forgot all other authorities and passwords before the old keys were refused. In between, whoever had an old key could add more.

**Fix.** The machines forget them again once no old key works.

**Test.** `test_the_newest_run_finishes_whatever_became_of_the_others` in tests/cluster/test_interrupted_rotation.py.

| other leads on rotation and stores | outcome |
| --- | --- |
| `credentials authority` failed before any machine heard of it, and then refused its own file | It now deletes that unused key. See the last test in test_credentials.py. After a SIGKILL, name another file. |
| A store that takes only virtual-hosted requests is refused, and no option names a store's private authority | Not built. Either is refused at once, before anything relies on the store. |
| A restored cluster keeps its retention, and thins | As meant: it carries on as the old one would have, and the backup is untouched. |
| The rest | Cured, with [lost-authority-blocks-replace](lost-authority-blocks-replace.md), [old-scrape-token-when-cut-off](old-scrape-token-when-cut-off.md), [slow-store-never-takes](slow-store-never-takes.md), [store-drops-session-token](store-drops-session-token.md) and [store-backup-never-mends](store-backup-never-mends.md). |
