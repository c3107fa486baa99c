# Two `webhooks add` in a day ended the handler's secret at once

Found by an independent test of access.

**How it showed.** After two changes of a setting, the handler verified 0 of 5 posts.

**Cause.** A webhook had room for one former secret.

**Cure.** Each signs until its own day is over, and a backup seals them all. A 21st in a day is refused, which bounds the header. During a rolling upgrade, a dispatcher
of the earlier release signs with the newest two only.

**Test.** `test_each_former_secret_signs_for_its_own_day`.
