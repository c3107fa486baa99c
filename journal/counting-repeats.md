# Counting repeats of equal bytes

## The problem

An aircraft that is frozen, hovers, or has one fix a second sends the same bytes twice. So a second copy of known
bytes is either a new message, which is owed a verdict, or a slow copy of the old one, which must get none.

The engine decided by time, and by whether the earlier message was still open with that receiver's copy in it. Both
fail just when a node stalls: the earlier message has closed, and the copy's time is a guess. In half an hour at peak
with 22 faults, all 1,054 messages with no verdict were such repeats, and 325 had one too many. Each earlier cure had added
a case, and moved errors from one count to the other.

## The instrument

The fault rig takes six minutes for a handful of errors. So the worlds of `tests/core/engine/test_promises.py` were run with
no cluster, with half of all aircraft on one fix a second (`slow_fixes`; usually 5%): five worlds, seven patterns of stalls,
two seeds, and 10.4 million messages in 45 s. A message is *owed* if one receiver heard it as well as its equals.

## Options

| option | result |
| --- | --- |
| Time and open messages, as before | The first column below. |
| **Count at intake.** Only a connection's own stream is sure to be in order and whole. Each copy carries its *turn*, in two spare bits of its flags, and history keeps the highest. The engine gives as many verdicts as the highest turn. | Kept. The first version left 147 silent, and 36 and 123 extra. |
| Also believe time, if three witnesses agree on it, for a moving aircraft | 1,077 extra verdicts. A stalled node misdates all of its receivers alike. |
| Prove a third message through other receivers' turns | 125 extra. A receiver's second need not be the second that was sent. |
| Believe one calibrated clock | Extra verdicts whenever that clock jumps. Kept only where the server's time agrees to 0.05 s. |

Time still decides beyond the fourth turn, for an aircraft that hovers or circles, and where three sure witnesses
leave no doubt. These are the seeds that it was tuned on:

| | before | after |
| --- | --- | --- |
| no verdict; the same, of frozen aircraft | 5,179; 95 | 70; 15 |
| a verdict too many: bytes sent once; two or three times; frozen | 50; 589; 59 | 1; 4; 119 |
| against both orders | 383 | 83 |
| a wrong `after_seq` | 58 | 72 |
| one reception named by two verdicts | 940 | 366 |
| late verdicts; those with a null `after_seq` | 211,376; 18,910 | 226,395; 36,772 |
| equal bytes that no one receiver heard twice, and so one message | 37,313 | 49,385 |

The last two rows are the price: the engine now claims less. What is left is nearly all in the worlds with no clocks or sick
ones, on shared addresses, and with two faults at once.

## What else it showed

- A message that only a backlog has brought may have come sooner to a node that is still stalled. So it needs proof of its
  order to take a `seq`.
- A repeated position says nothing of when it was sent. It had been used to place messages.
- After a restart, a slow feed's first message was swapped with the next. The new connections prove no order, so it is now late.
- A copy older than history took a second `seq`. Such a message is now always late.

## What the fault rig then found

The first runs with a cluster had cases that those worlds lacked, so `benchmarks/repeats.py` has feeders that move, and a
third of the aircraft frozen.

| seen | cause | cure |
| --- | --- | --- |
| A frozen aircraft one verdict short for good | Bytes that no receiver had heard often were refused, and then a move reset the turns. | Once equal messages span over a second, which no slow fix does, time decides. |
| Every message of a frozen aircraft judged twice, with no counters and two connections | The newer connection's turns were lower, so its copies seemed earlier. | Copies that come together on two connections are one. |
| The second of a pair silent, after a move | The new node did not yet trust the counter. | The earlier copy's node did, and that is enough. |
| One verdict too many, among 15 witnesses | A slow feed's copy looked like the next message. | Beside an equal message with four times its copies, it is that one's slowest. |
| 65 second verdicts, 20 s late, on a choked link | A queue that grows slowly does not show without a counter, and the aircraft was frozen or circling. | Such a copy needs a second witness, or must follow its own stream's last. |
| Two verdicts for a message sent once | A clock jumped back, so its copy seemed to be an earlier message. | Not if that copy arrived after the later one was sent. It halved them. |

Two more were tried and dropped. Believing two well-timed messages that are open together halved the merged repeats, but added a
fifth to the extra verdicts among sick clocks. Letting the better-heard of two unsorted messages go first changed 89 to 86.

On fresh seeds (101 to 104), the engine before any of this page, and after:

| world | messages | short of a verdict | one too many | against both orders | named twice |
| --- | --- | --- | --- | --- | --- |
| dense | 1.4 million | 13; 2 | 5; 0 | 0; 0 | 3; 2 |
| thin | 1.3 million | 12; 0 | 4; 0 | 0; 0 | 20; 3 |
| sparse | 2.7 million | 48; 5 | 7; 0 | 0; 0 | 36; 5 |
| no clocks | 1.3 million | not measured: repeats are counted by their counters | 440; 91 | 1,466; 5 | 0; 0 |
| a clock or gain fault a minute at each receiver | 1.3 million | 16; 2 | 70; **150** | 6; 5 | 28; **159** |

Sick clocks got worse. A copy that is dated too early can take the first verdict, and the count then gives the true message another.

What is left needs memory that history does not have: each receiver's last counter for those bytes. With it, a receiver that changes
node between two equal messages would still prove the second. It would be a few rows for each aircraft, and is the next thing to try.

My wrong guess was that better dating would do. No dating survives a receiver with no clock behind a frozen node, but its
stream still says "twice".
