# A machine was healed while only cut off, and statuses said that all was on time

Found by an independent check of the promises. One machine of six was cut from its peers, but not from its feeders, for longer than the healing waits.
Statuses were on time from 68 to 93 s, and 101 verdicts then came up to 57 s late.

**Cause.** An heir keeps a lost machine's reception log level with the clock, so the shards stop missing it. That took silence for death.

**Fix.** Each gateway says `partial` while a lost machine may hold input, and for 5 s after it returns or is removed. The only proof that it takes none is that its feed port refuses, at the time of the loss.
A later refusal is none, since a machine that comes back first closes its ports. It is the gateway that says so, and not the log, so that nothing else waits for the machine.
In the same case again, `partial` held from 2 s into the cut until 15 s after it.

Sending feeders on before the healing was rejected on paper: it loses frames, and what the machine already held is just as late.

**Open.** Two promises meet here. Healing is to end `partial`, but a machine that has lost its power is as silent as one that is cut off. Then `partial` now stays until it returns, or is removed or replaced.
That is the safer one to break. Also:

- A firewall that answers with resets makes a living machine seem dead.
- What a dead machine's disk holds is judged when it returns, and no status covers the wait.
- An `export` meanwhile lacks what the machine holds, and exits 0.

**Tests.** tests/live/gateway/test_absentees.py, whose last is expected to fail.
