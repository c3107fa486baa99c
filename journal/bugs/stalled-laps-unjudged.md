# Laps of a looping claim get no verdict, if they wait at a paused ingest node

**Cured** by the last fix below. It was in the end only for a first repeat after over 720 copies that a backlog alone brings, from a receiver that missed the last numbered message. Found by an independent test of the engine's latest changes, on 65073f0. It breaks the promise that equal bytes get as many verdicts as one counter shows sendings.

Twenty aircraft are spoofed onto circles of 10 s. All 14 receivers have counters, hear 45% of the messages, and feed one node, which is paused for 25 s. 21 verdicts were short of what one receiver had shown.
With `--control`, which pauses nothing, none was. On 6401dd8, 4 were. In `score`, sendings with no verdict rose from 75, on 56a4659 and 6401dd8, to 156.

The rise came from [doubting a choked feed's repeats](choked-feed-adds-a-repeat.md), which is undone. The same run is 4 short again.

**Likely cause** of those, from reading the code. History does not keep who heard a closed message. So a receiver's first lap is not counted, and its second is dropped if no other receiver bears it out.

**Fix, in part.** A lap from [a span in which the aircraft repeated itself](../counterless-repeats.md) is now believed from one counter. The same run is 1 short, of 7,898 messages.

**Second fix.** [Four more causes](../first-sendings.md) were traced, all with dated copies. The same run is now 0 short, in one run on a cluster.

**Undated backlogs.** History still does not keep who heard a first sending, so the count is one too low where a copy's time is not believed. That is mostly a backlog that nothing dates: feeders connect
to a frozen node that was never told their floors. `python -m benchmarks.repeats 401 401 looping` was then 32 frames short in 16,300 messages, and 0 in the other eleven runs, or if the floors are known.
A hovering aircraft was also 1 short in 16,300 with no fault, which was not traced. Remembering every hearer would cure both, but [was 2.3 times slower](../registers.md).

**Third fix**, in `recurrence.date_backlog`. The receiver's own counter dates such a copy, against its copy of one of the aircraft's latest messages, if that puts it in a span of repeats. That run is now 0 short.
Seeds 31 to 33 went from 38 short to 1, and from 263 frames with merged sendings to 28, of 48,800 messages, with no spare verdict.
Using that time only to match the copy, while its message stayed undated, gave 75 more spare verdicts on other seeds.

**Fourth fix.** [The first hearer's counter is kept](../remembering-hearers.md) for 48 messages. In 141 mixed worlds, 22 short became 4.

**Open** for its other hearers, for longer laps, and for an undated receiver that has missed a lap.

The run above was `tests/finds/record/stalled-laps-unjudged.py`, as of 11b6a3e0. tests/core/engine/test_recurrence.py has laps at a frozen node, and what is open as an expected failure.

**Fifth fix.** [Every hearer is counted](../remembering-hearers.md#counting-every-hearer), and 200 mixed worlds have none short, from 11. Still open are a first lap of over 72 messages, a ninth prompt hearer, and the undated receiver that has missed a lap.

**Sixth fix.** With [counting and proof](../counting-and-proof.md), marks are kept for 720 copies and 16 hearers a message, and one prompt counter shows a lap that is longer than that.
The undated receiver that has missed a lap is a limit, with its two worlds in test_recurrence.py. What is open is `test_so_it_does_in_a_backlog_that_nothing_dates` in test_returning.py.
Only memory cures it: ten minutes of marks would take 960 MB at peak, where the ring takes 104 MB.

**Seventh fix.** The ring now knows what it has forgotten. Past that, a counter is believed if it follows its own copy of the last numbered message, on any connection. That test passes.
Believing a backlog's zero as well passed it too, but a step forward then passed for a lap: one world with sick clocks and a frozen node had 584 verdicts held too long, as spare ones on old messages.
What is left is `test_so_it_does_if_that_receiver_missed_the_last_numbered_message`, which is expected to fail. It is no limit, since the bytes show the lap to anyone who remembers them all.

**Untried, and the likeliest cure.** Keep one memo for each aircraft and receiver: the highest counter that it has brought, and that message's `earliest`. A later counter on bytes from no later than that is another sending, whatever the ring has forgotten.
A stalled stream's ordinary copies are all from after it, and a second connection's have lower counters. It costs a write to the table for every copy, and leaves out only a counter that has no zero.

**Eighth fix.** That memo would have made every copy dearer. But what it shows is true of the receiver, whatever the aircraft: its counter had not stepped by some time after the first lap.
The model now says until when couplings bore each zero out, in steps of 16 s. A backlog's counter is believed about bytes from before then, at no cost to other copies. The test passes, once its model says so.

**Still open** for a counter that has no zero, or that was last borne out within 19 s of the first lap. No simulated world has shown either. The expected failure is that same test with no `borne_until`.

**Ninth fix.** A hearer's [pace](../doubt-and-silence.md) is that memo, kept for one message in eight so that it costs little. It needs no zero, and the expected failure passes.
