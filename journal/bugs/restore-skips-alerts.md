# After a restore, resuming by `seq` skipped alerts

Fixed, by changing a promise: `seq` now leaps after a restore. Found by an independent test of the administrator's tools. A program had handled alerts 1 to 6, which
followed the backup. The restored cluster used those numbers again, and the program never got its first six.

## Why refusing could not cure it

While `seq` was promised to have no gaps, a bare number beyond the backup's last could not say which cluster it counted.

| option | outcome |
| --- | --- |
| Tell the two apart in the event id | The interface says that the id is the `seq`. |
| Always refuse, or always resend from the backup's end | No plain client could ever resume on a restored cluster. |
| Refuse until `webhooks resume` | That is run at once, before the programs are back. |
| Refuse what this cluster has not yet sent | Any other reader of the operator's defeats it. |
| Refuse unless the client names this stream, or its token has read across the restore | Released in 9566138, with three saved cursors for each token. It refused sound resumes, and still skipped. |

Take one program that reads the new cluster's 3 and 4, saves 3, dies and resumes after 3. Take two that share a token, of which the first reads the same and stops, and the second resumes
after the old cluster's 3. The gateway gets the same requests, and owes different answers. So the numbers must never be used again.

## Where to leap to

| option | outcome, by reasoning |
| --- | --- |
| The backup's last, plus a constant | Two restores of one backup give the same numbers. |
| The last leap, plus the time | An older backup that is restored after a newer one lands below it. |
| A random number | Half of all second restores land below the first, and their programs are refused. |
| The time in microseconds | It has 16 digits, and spreadsheets and some JSON readers keep 15 or fewer. |
| **The time in milliseconds** | Kept. It orders clusters that know nothing of one another, unless an operator averages a thousand alerts a second. |

The time is read when the backup is loaded, not when `restore` writes the folder, since a folder can be copied and started twice. It is saved in the registry's first entry. It is a floor under
every operator's numbers, also one that is added later, since the old cluster may have added the same one after its backup. Notices of area events leap too.

**A wrong clock.** One that is ahead only makes the leap longer. One that is before 2026, or before the leap that the backup knows of, leaps one to two days past that, at random, so that two such
restores still differ. What no rule can see is a clock that is behind the restore of a cluster which the backup does not know. That cluster's programs then bring numbers beyond the last, and get a 400.
They skip only if the two leaps end within a few thousand of each other.

## What else counted on no gaps

- A webhook's cursor went up by one for each message, so it would have posted everything after the leap again and again.
- Gateways found recent alerts by subtracting numbers, and took any gap in their tables for damage. They now ask the log at a gap, and rebuild only if it has the missing alert.
- The client refuses a cursor file whose stream has another name. A restore now keeps the name, so 9566138's clients carry on too.
- Acks, webhook ids, history and the console needed nothing. The last two go by time.

A cluster that an earlier release restored made no leap. It still refuses a later number that comes with the old stream's name. One that comes with no name is now believed, so
a program that has not connected since such a restore must be reset by hand.

## Closed twice

An independent check saw eight incidents closed twice after restores. A cluster's own log never does that: a dispatcher drops a closing of what is not open. But a restored cluster closes what its backup left open,
though the old one may have done so since. The backup is the same if the old cluster died first, and then silence would leave the incident open for ever. So the repeat is the safe answer.
`test_what_the_backup_left_open_is_closed_whatever_the_old_cluster_said` stages two such worlds.

**The cost.** `seq` no longer fits 32 bits on a restored cluster.

Tests: tests/live/gateway/test_restores.py, and those about leaps in tests/cluster/test_backups.py and tests/live/delivery/test_webhooks.py.
