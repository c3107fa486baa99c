# Webhooks and pages have a process of their own

**Problem.** They ran on the event loop that saves alerts. An error or a wait in them delayed no alert, but a computation did: wording, signing and encoding for up to 200 operators' addresses, and a second copy of the dispatcher's state to keep up. No late alert had been traced to them. The risk was of the same kind as [the pulsing jammer's](the-watcher.md).

**Decision.** A child of the dispatcher, the *poster* (`poster.py`), runs the same code. It already read the alert log for itself, so it needs only its own connection to storage, and no message passes through the dispatcher. A page is therefore as prompt as before.

- The dispatcher asks it five times a second how its endpoints fare, and shows that in its own metrics and status. One that has not answered in a minute is replaced, with an alarm.
- It posts only within 0.7 s of being asked. So a poster whose dispatcher is frozen stops at about the time that a standby takes over. It is killed when the tenure ends.
- A standby keeps one that already follows the registry and the alert log, and that waits to be asked.
- A cluster with no webhook runs none.

| option | why not |
| --- | --- |
| The watcher's process | Its turns may take seconds, and a hang there would stop pages. It also has no link to storage. |
| A thread with its own loop | It shares the interpreter's lock and the collection of garbage, and cannot be killed. |
| A role of its own | It needs a place in layouts, upgrades and restores, and a duty of its own to fail over. |
| Cancel the posting when the dispatcher stops asking, and begin again later. | This was the first design. A poster whose own loop was busy for a second while it loaded would take that for silence, and begin again for ever. Holding its posts back has no such loop. |

**The check.** tests/cluster/test_poster.py freezes the poster and sees alerts go on, then kills it and its dispatcher, and sees every alert posted. It passed 20 times of 20, each on one core.

**Cost.** Each dispatcher of a cluster with webhooks has one more process, with 80 MB of its own. It took 1.2 to 1.4 s of processor time to load, and about 0.5% of a core with two addresses. After an error in the poster, posts wait for a new process to load, which takes about 2 s more than restarting a task did.
