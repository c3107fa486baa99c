# Rotating the credentials showed `partial` for a few seconds

Cured. Found by an independent check of clients' records. `tests/storage/log/test_insisting.py` and `tests/live/ingest/test_slices.py` cover the two cures.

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

**Second cure.** If only the ingest node's connection closed, with the request or its answer in it, the scorer had no sign. So after 1.1 s it sends a tiny probe, whose answer
queues behind the slices, and says whether any are still owed. If none are, it reads that entry from the log. In simulated time, such a loss cost 5.05 s, and now costs under 1.5 s.
A probe after 1.0 s read one whole entry of a quiet log in 100 for nothing, probably as the second probe met the end of the 2 s hold.

It costs a task for each request (10 µs, timed alone), and one probe every 2 s for a quiet log. An ingest node of an earlier release does not say what it owes, and is waited for as before.

With both cures, on the same six machines with another seed, 0 of 8 rotations showed any flag. They took 32-37 s. Of 64,513 verdicts none was late, and the longest took 2.9 s.
All 621,416 copies were stored. Nor did the last four before it, so only the test shows what the probe gains by itself.

**Also seen.** In another run, 2.4 s after a cold start, one pair of an aircraft's messages was numbered out of order by 0.92 s, although one counter showed the order. It is untraced.
