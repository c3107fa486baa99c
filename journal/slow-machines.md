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
