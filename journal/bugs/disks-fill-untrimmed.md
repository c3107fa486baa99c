# With one archiver left, nothing is trimmed

**Limit.** Another archiver is now placed wherever a machine can take one. Where none can, the logs must grow, or a reception would be on one disk. Found by a review of the archive.

**How it showed.** The logs grow until a disk is full, and intake then stops. The alert log, the registry, the
catalogue and the gateways' index are never trimmed.

**Cause.** Logs are trimmed only behind a segment that two machines hold.

**A limit, and not cured.** Trimming with one archiver would leave recorded receptions on one disk, so that one more failure
lost them. No other design bounds the growth: nothing may be deleted and each reception must be on two disks, so a second machine has to keep
something for each one, and with its archiver gone that is its log. It also takes two failures to get there, since supervisors restart archivers. `status` fails, and says why, after 5 minutes. Alerts are
promised for ever, at about 240 MB of index for 100,000 incidents. Whether one archiver keeps up on 24
machines was not measured again.

| option, none of them built | why not |
| --- | --- |
| Trim behind one copy, always or once a disk is nearly full | One lost disk then loses recorded receptions. Stopping intake loses only what was never recorded. |
| Put the lone archiver's files in a replicated log, and trim behind that | It still grows without bound. A reception takes about 10 bytes in its log and 8 in a segment, so only verdicts and checkpoints would shrink. |
| Have another process of the second machine keep the copy | That is an archiver, which the supervisor already restarts. If its disk is full or gone, neither can write. |

**Where another can be placed, it is.** The controller gives every machine an archiver, also in a cluster that an early release planned with three, and a machine whose disk stays full is healed as a dead one is.
So what is left is a cluster in which all other machines' archivers are down while the machines run. With five replicas, trimming needs three copies, which any majority of the machines that store can give.

With no retention, which is the default, a healthy cluster fills its disks too. `init` says so, and the same alarm gives seven days' notice of both.

**Tests.** `test_with_one_archiver_left_others_are_placed` in tests/cluster/test_any_two.py has the placing. `test_the_logs_stay_bounded_with_one_archiver_left` in tests/history/archive/test_faults.py is
expected to fail. `test_it_carries_on_with_one_archiver_dead_and_trims_nothing_with_two` shows what it buys:
trimming resumes within 40 s of a second archiver's return, and the lone one's disk can then be lost with nothing missing.
`test_untrimmed_logs_lose_nothing_whatever_becomes_of_a_lone_archiver` stages the two worlds: the lone disk lasts, or is lost just before the others return. Nothing is missing in either.
