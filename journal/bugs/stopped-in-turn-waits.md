# Three machines were stopped in turn, and two of them could not start without the third

Cured while the third's host is up. A limit while it is silent. Found by an independent test of replicas.

**How it showed.** The second to stop waited for good, though its proof in `/dev/shm` was whole. Had it been killed, it would have joined at once.

**Cause.** It had left its proof with the third, the only one still running. A start must take that back, or a snapshot of the stopped disk could take it up later.

**Fix.** A holder whose host refuses the connection has ended, and its memory with it, so it need not be told. Each keeper now also signs the books of servers that come back later, which the gate could not reach.

**The limit.** Take B, which left its proof with A alone, since C was down.

| world | what A sees when B comes back from a reboot, with C down |
| --- | --- |
| B has only rebooted. | B's digest, as its latest signature |
| B ran with C while A was cut off, and was then rolled back to the stop. | the same |

The first world must go on: that is an orderly reboot with one machine dead. So the second must be prevented, and B may not run with C while A is silent and may be alive.

| option | verdict |
| --- | --- |
| Leave no proof with a bare majority | An orderly stop is then never worse than a crash, and never better. Every reboot with a machine down would wait. |
| Leave none if the absent machine was stopped in order | It trades this case for two reboots that overlap. |
| Let a proof that was left expire | A term that outlasts a real server's reboot is too long to wait for. |
| **Believe a refused connection** | Kept. |

**What is assumed.** The refusal comes from the holder's host. A firewall that rejects, and does not drop, could fake it.
A loss would then need all of these in turn: C down, B stopped, a snapshot of B's volume, A behind that firewall and never restarted for all of B's next run, B rolled back, and C down again. The manual asks for firewalls that drop.

**Tests.** tests/storage/log/test_orderly_stops.py has stops in any order, and both worlds. The fault rig has `stop-in-turn`.
