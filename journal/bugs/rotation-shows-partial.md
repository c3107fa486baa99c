# Rotating the credentials may show `partial` for a few seconds

Open, though its main cause is cured: the last four rotations showed no flag, which is too few to close it.
Found by an independent check of clients' records. `tests/storage/log/test_insisting.py` covers the cure. No test shows the rest.

**How it showed.** On six machines in three data centres, with no fault, clients saw `partial` twice for about 6 s during `credentials rotate`. Nothing was lost.

**Cause.** A scorer always has a request for slices open with each ingest node. When a storage connection or route closed, the request or its answer was lost,
and the scorer waited out its whole 5 s of patience: slow verdicts spent 4.85 s in the `log` stage. Three machines never showed it, since there a scorer reads its local replica.

**Cure.** The bus repeats that request after 0.3 s, and then less and less often, but only on a sign of loss: nobody was subscribed, its own connection closed,
or a server was lately reached or lost. A shorter patience was rejected on paper, since it would add traffic whenever answers are merely slow.

Six machines as processes over TLS, with 150 receivers. From the second row on they shared three cores.

| | rotations that showed `partial` | longest verdict | a rotation took |
| --- | --- | --- | --- |
| Old passwords dropped first, and old keys afterwards | 4 of 4 | 4.7-5.6 s | 34-41 s |
| The same again | 1 of 1 | 5.5 s | 34 s |
| With three repeats, 0.3 s apart, up to 0.5 s after a change | 1 of 6 | 2.1-3.7 s | 29-33 s |
| With those, but each machine's password and key dropped together | 1 of 4, with 4.86 s in `log` | 2.2-2.4 s | 24-27 s |
| **Passwords first; repeats at growing intervals, up to 4 s after a change** | 0 of 4 | 2.2-2.5 s | 29-31 s |

**Wrong guesses.** That a node lost several connections at once: dropping the passwords first cured nothing by itself. And that the 5 s were the 50 probes after which a silent connection is made anew.

**Left.** If only the ingest node's connection closes, with an answer in it, the scorer has no sign and still waits 5 s.
Untried: a tiny probe that queues behind the answer, as gateways have. It needs no sign.

**Also seen.** In another run, 2.4 s after a cold start, one pair of an aircraft's messages was numbered out of order by 0.92 s, although one counter showed the order. It is untraced.
