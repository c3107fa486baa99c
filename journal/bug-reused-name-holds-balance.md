# A machine added under a removed machine's name is no storage member for five minutes

Open in part: the wait is now explained, but it remains. Found by an independent test of the administrator's commands. After `machines remove m4` and `machines add m4=ADDRESS`, `status` passed, and `balance` stayed at its
first "Moving ..." until 312 s after the removal. JetStream knows a server by a hash of its name, and refuses a removed one for five minutes.

| option | outcome |
| --- | --- |
| Give each server a name of its own, apart from its machine's | The only way to avoid the wait, but the gate, placement and health all find a server by its machine's name. |
| Have `status` compare the group of all servers with the layout | True, but the machine would still run for minutes without a vote. |
| Refuse the name | A script that removes and adds would stop working. |
| **`machines add` waits, and says why** | Kept. The registry records when each machine was removed. |

The script that found it gives `add` three minutes, so it still fails. With 400 s for `add`, it passed in one run: `balance` then moved replicas at once. A removal by an earlier release is not recorded, and the two commands' machines must agree on the time.

Test: tests/cluster/test_names.py. For what is left, the script `tests/finds/admin/reused-name-holds-balance.py`.
