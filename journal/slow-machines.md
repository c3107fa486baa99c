# A machine that is alive but slow

At growth, one machine lost half of its processor to a neighbour. Its shard's writer went on sending heartbeats, kept the
duty, and ended 68 s behind. Duty and lane leaders moved only for silence.

## What to measure

| signal | why it is not enough alone |
| --- | --- |
| The writer's lag | It is as large when every log is late, or after a pause, and then a takeover is useless. |
| A lane that keeps losing the race to its twin | It covers processor, disk and link at no cost. But once the leaders have left nothing is measured, so they come back, and flap. |
| A canary stream on each server | It would go on measuring, but the gate, backups and moves would all have to know of it. Not built. |
| The keeper's own delays | They go on being measurable. They miss a fault in one process. |

We use two. The keeper's delays move duties and leaders, and keep them away. And a standby that is idle while its writer
loses ground takes over, whatever the cause. The standby is the right judge of that: it has the same input, so it knows
that the input is there, and it has just done the same work, so it knows that it is quicker.

Delays are compared with the other machines', since three "machines" on one busy host are all slow, and `status` must still
pass there. A link's quickest round trip is subtracted, so distance is not slowness.

## Results

`python -m benchmarks.machines --machines 4`, 46,000 receptions a second with one connection each, on a busy 32-core host.
Two runs, with each fault for 20 s on one machine. The second came after the cures below, but for the last.

| fault | called slow after | duty moved after | worst 15 s p99 |
| --- | --- | --- | --- |
| stopped for 0.2 s in every 0.3 | 2.6 s, 4.3 s | 4.4 s, 6.8 s | 2.2 s, 2.3 s |
| 0.3 s for each sync, under `strace` | 2.3 s, 2.9 s | 3.4 s, 4.3 s | 4.2 s, 6.6 s |
| 5 Mbit/s out | 2.4 s, 2.4 s | 2.1 s, 5.6 s | 6.2 s, 5.9 s |

No message went without a verdict, and no duty moved twice while a fault lasted. A p99 of 5 s was missed in three of
the six, and a move within 5 s in two. We did not trace them. On the choked link the writer's own heartbeat,
which says that it is slow, waits in the queue; its standby could act on the keeper's word instead.

## What went wrong

- **Overload looked like slowness.** When twelve 4-core machines were overloaded, queues of 60 to 180 ms came and went on
  each in turn. That gave 22 slow machines, 34 takeovers and 33 loads of a checkpoint, each adding to the load. The
  network's limit went from 60 to 250 ms, and only one machine in eight may be slow at once.
- **Each move cost a checkpoint.** A writer that is fenced in mid-tick has spoiled its engine. It is now warned, and stops
  between ticks. On the virtual clock a move there and back loads nothing, and pauses for under 0.5 s.
- **A shared pause looked like a slow writer.** After all scorers were stopped for 30 s, four standbys of six had their
  input a second before their writers, and took over. A standby now needs four ticks in a row in which the writer gained
  nothing, counted since its own last pause.
- **A real-time hog was missed for 27 s.** It took two thirds of each tenth of a second, so no timer was 60 ms late. The
  keeper now takes the mean lateness of six naps of random length, less its own work, against 12 ms.
- **A choked link seemed well again** 15 s after its load had left, so a longer fault would have flapped. A machine that was
  slow by its network now waits 30 s, and twice as long after each relapse.
- **A returning scorer left its shard with no writer for 45 s**, on overloaded machines. Probably it missed a second of the
  busy writer's heartbeats, and fenced before it had loaded. A scorer now catches up first, and gives up if the writer is
  heard again. That costs a real takeover nothing, since it could not have ticked sooner.

## Slow hosts at full size

In the whole `world`, one storing machine with half of its processor made every shard late. We found five gaps, by reading and with `python -m benchmarks.failover`. We could not saturate a server on five cores as that run did.

| gap | cure |
| --- | --- |
| Only one machine could be slow at a time, since "one in eight" counted only those that speak. A later run's logs show starved machines that compute waiting minutes for that place. | One in four of those that store, and as many of the rest. |
| A request for a machine that only computes always went through its home server, slow or not. So every shard's slices from that server's three machines still crossed it. | It goes through the other server of that data centre. |
| A server can be starved while its keeper is woken on time. | The keeper times the server's answers. Over 25 ms, and four times the others', is slow. |
| Four slow looks in five never come from a host that stalls for a second and then runs. | Slow looks add up by their length, and quick ones take off half of theirs. |
| A dispatcher that still beat was never relieved. | Its standby asks the shards itself, and takes over if they are 1.5 s ahead of a dispatcher that is not gaining. |

The keeper of a slow machine now gives up all its lanes. Writers had taken up to 3.7 s after the machine was called slow, and the keeper took 0.5 to 1.3 s.

One run each, with each fault for 20 s:

| fault | before | now |
| --- | --- | --- |
| A server has half of the time that it needs | Never called slow. The typical verdict went from 0.39 to 0.65 s. | Slow after 2.4 s. From 0.40 to 0.53 s. |
| A writer's machine stops for 0.8 s in every 1.6 | Never called slow. From 0.35 to 0.83 s. | Slow after 5.6 s, and the shard moved 0.7 s later. From 0.36 to 0.64 s. |
| The dispatcher has a fifth of the time that it needs | Never relieved. The typical alert waited 1.2 s from its tick, and the worst 3.6 s. | Relieved after 4.7 s. The typical alert waited 0.2 s, and the worst 4.0 s. |

### Wrong guesses

- **The starved dispatcher was first relieved only after 8 s, when it fell silent.** It slept through its acknowledgements, so its beats said that storage was slow, and a writer that waits for storage is left alone. That wait is now counted in the beats that it has lived through. Scorers had the same gap.
- **The relieved dispatcher took the duty straight back,** since its successor was still working off the backlog. It now waits 30 s. And no standby takes a duty from a live writer just after it has itself stalled.
- **Adding looks up convicted too easily.** A machine that was woken 13 ms late, against a limit of 12, was called slow in a repair. A look that is barely slow now counts for half.

- **Taking every lane off a slow machine made a later failover slow.** It may hold a data centre's only replica, and the lane then went beside its writer. In the whole `world` at 57543dea a storing host was slow when another data centre was cut off.
  Two shards were taken over only after 3.8 and 5.7 s, as one of each one's lanes got a leader, and 83% of the first attacks were alerted in 5 s. So such a lane now stays, idle, if the slow part is the processor or the host.
  With `cut-beside-slow`, that shard's takeover came after 1.3 s, and without the change after 3.3 s, in one run each. It has not been run at full size.

### What it costs

A shard that has left a slow machine has that machine as its standby. In those two runs it took over 2.5 and 2.8 s after the cut, so the longest wait was still 5.8 s.
More machines can be slow at once, so more can be healed away after ten minutes.
