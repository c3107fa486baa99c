# An ingest node that is slow, frozen or cut off

This design has since been [replaced](live-first.md). Its measurements of TCP still hold.

## The problem

On small worlds every fault kept "no silence". At peak, on machines of four cores, a freeze left 14,701 messages with no
verdict and a partition up to 13,335. We had three guesses and no way to try them, since each run needed real machines.

So we ran the peak world on one machine, in three network namespaces with four cores each. A run of five faults takes six
minutes, and it missed by more than the real machines had. The schedule was a cut, a freeze, a crash, a freeze and a cut,
each aimed at the machine with the most feeders. Counts are of messages that break the interface's rule, in 6 to 10 million:

| version | in the freezes | in the cuts | feeders on the busiest node |
| --- | --- | --- | --- |
| e740dd0 | 170,712 | 69,170 | 3,679 of 3,679 |
| a pulse, and feeders spread (f387760) | 539 | 2,982 | 1,473 |
| and a backlog in one tick (838bd6b), in four freezes | 376 | | 1,477 |
| and a deadline (0068966), with a third cut | 1 | 74 | 1,575 |

The first two rows share a seed, and the others do not. The last leaves out one aircraft that the rig miscounted, because
its address was among those kept for floods.

## A thaw

The log gave the cause away. A thawed node read 15 s of backlog at once, which passed its limit of two million waiting
receptions, so it sent its feeders away. They carried on at another node, and their new messages were judged while the
old ones were still being committed. That also put every feeder on one node, which made the next fault worse.

Scorers could not tell this node from a dead one, and passed both over after 1 s. Now a node that is late says so on the
bus, with the time of its newest reception. Scorers wait up to 8 s for one that says it, unless that reception was
overtaken long ago, as after a partition. On the fake clock, over three seeds:

| mishap | breaches, passing over | waiting | no verdict at all, passing over | waiting | p99 wait, passing over | waiting |
| --- | --- | --- | --- | --- | --- | --- |
| one commit takes 4 s | 10 to 20 | 0 to 1 | 92 to 132 | 1 to 2 | 2.1 s | 3.9 s |
| a freeze, then that | 106 to 220 | 1 | 831 to 1,145 | 593 to 812 | 2.1 to 5.0 s | 5.9 to 9.2 s |

Everyone pays in time, and is told so. A dead node says nothing, so it costs no more than before.

Waiting made a new way to lose. The shard resumed entry by entry, and messages that had been waiting after a gap came due
between two parts of the backlog. That was nearly all of the 539. An entry now says whether its node is still thawing, and the
shard takes the whole backlog in one tick. This is only for a log that was passed over. If all were frozen there is nothing
to overtake them, and one tick of every aircraft's 15 s would be a burst for the gateways. We first stopped at
400,000 receptions, since a freeze of 75 s had reached an operator as one event of 11 MB.

That limit was one of three holes, which still left thousands silent at peak. We found them by listing, for each fifth of
a second after a thaw, how old the frames were that the node read, and how old the messages that were judged:

| hole | cure |
| --- | --- |
| A busy feeder's backlog was read at 8 to 32 KiB a sweep, and a quiet one's at once. So each part held some feeders' newest frames and others' oldest. | A connection saves up the rate that it does not use. |
| Past 400,000 receptions the shard's time moved on, and messages that waited after a gap overtook the other parts. | The parts go into several ticks with one `now`. |
| The shard waited only while the node said that it was late, which a node that commits its backlog promptly is not. | It waits while parts keep coming. |

Silent messages on one machine, one run each, with all three cures together:

| world and seed | freeze | 412a943 | 6856192 |
| --- | --- | --- | --- |
| peak, 16100, eight cores | 15 s | 153 | 2 |
| | 75 s | 5,502 | 6 |
| medium, 13009, with nearly all feeders on the node | 75 s | 150 | 0 |

Of those 150, 99 were in the entry that was being committed when the node froze. Nothing cures that; the second run happened
to have none. At peak the late verdicts ended 11 s after the thaw in place of 19 s, and the largest event grew from 1,142 verdicts to
1,818. Both medium runs had 17 messages out of order. In the second, each had several copies, and was up to 1.1 s older than
the verdict before it.

That one run at peak flattered the cures. Four more seeds from 32001 ran both versions side by side, on eight cores each, with a
freeze of 75 s. Two still left thousands silent, for the reasons [below](#a-thaw-paced-by-its-log).

| | 412a943 | fa32c3e |
| --- | --- | --- |
| silent | 9,259, 9,669, 5,559, 8,791 | 7,702, 4,208, 1, 1148 |
| late until, in seconds | 20, 20, 19, 23 | 21, 20, 15, 19 |
| messages with two `seq`s | 40, 21, 16, 447 | 194, 13, 10, 180 |

With useless clocks on the fake clock (seed 16700; no verdict / two / out of order), a 90 s stall went from 4 / 620 / 93 to
4 / 29 / 48, and a 90 s freeze from 61 / 16 / 32 to 16 / 19 / 48.

On real machines a thawed node still sent its feeders away now and then, because its first commit waited over 2 s for
elections. Once that put 2,845 feeders on a machine that had been 88% busy before, and verdicts were late for over a minute.
A node now has 5 s after a thaw.

### A thaw paced by its log

We logged each entry that a scorer was offered, and each tick that it took. After 75 s at peak the backlog is 4.7 million
receptions. The node read them all first, which kept it from committing any for 4 to 9 s. Every guard was a timer that this outlasted:

| hole | seen |
| --- | --- |
| The node stopped saying that it was thawing after 5 s, with parts still unread. | 4,714 and 759 silent, all read from 5.1 s on |
| If the entry in flight at the freeze was committed first, the log looked live, and time did not stand still at all. | 5,357 |
| Scorers gave up after 8 s, before the first part came. | about 270 |
| Two million receptions were waiting, so the node sent its feeders away. | in every run that we traced |

| option | why not |
| --- | --- |
| Longer timers. | A slower machine outlasts those too, and the feeders still leave. |
| Never wait for a thawed node. | Not built. A shard that is over 2 s late breaks the rule whatever it then does, and a backlog makes it late. |
| Drain the backlog at twice the live rate. | Not built. That node's aircraft would be late for as long again as the freeze. |
| **Announce the backlog in the log, and read it as fast as the log takes it.** | |

The announcement is an empty entry, which commits in 1 to 4 s. The thaw ends when the sockets are drained, and a shard holds its time
where that log broke off, whatever else it knows of it. Peak, with six cores for the cluster and three for the load, old and new in turn:

| seed | silent, before | after | late until, before | after |
| --- | --- | --- | --- | --- |
| 41011 | 913 | 0 | 11.2 s | 12.6 s |
| 41012 | 6 | 5 | 13.9 s | 16.1 s |
| 41013 | 5,357 | 192 | 13.2 s | 16.2 s |

So it costs 1 to 3 s. The node keeps its feeders, and has their fresh frames to read as well. Of the 192, 187 had been read just as it froze.
That run also passed the waiting limit with its last sweeps, which a thaw now may; we did not run it again. Our first form
paused at 500,000 receptions, so that reading and committing took turns: 29 silent, and late until 22.3 s (41011).

Only that first form ran on real machines, two sets of three with four cores each, side by side, once:

| fault | silent, before | after | late until, before | after |
| --- | --- | --- | --- | --- |
| 75 s freeze | 283 | 953 | 30 s | 51 s |
| and of another machine | 6,850 | 38 | 106 s | 38 s |
| a freeze, and power loss on another | 11,830 | 326 | 40 s | 97 s |

In the first row the backlog took 21 s to come, and shards wait only 15 s. They catch up at about twice real time, so each second
of that wait costs two. The last row also had 1,721 second `seq`s, against 142.

That run opened nine false incidents, and the old code none. A thawed log brings fresh messages too, by then 17 to 27 s
beyond the shard's time. The engine judged those that followed no gap, and sent them to the calibrator, which fitted clocks to a few
samples from the future. In a rehearsal at peak with a thaw of 17 s, 70 to 79 aircraft with no incident had timing that did not fit,
for the next 50 s. Now nothing is judged or sampled more than 1 s ahead, and there are at most 7. The rehearsal opened no
incident either way, and we had not kept the machines' record, so that cause is likely but not proved. The three runs above had none.

Two runs of the first form were starved of CPU, load and all, until frames came many seconds late. They left 67,383 and 38,282 silent,
nearly all after the backlog, and had three false incidents. The old code had left 6,115 and 1,119 on the same six cores, with other seeds
and less competition. They also showed an older bug. On a shared address, a message could be overtaken while it waited for a second
witness, and was then given a verdict with `seq` 0.

Still open: about 300 second `seq`s in half of these runs, old and new. Those that we looked at were over 64 s old, which is more than
the 128 messages that an aircraft remembers.

## Herding

A feeder that loses its node tries the next address. After two faults, or one power cut, a single node had them all. It
then ran a second late, and its failure touched every message.

| option | why not |
| --- | --- |
| Refuse connections beyond a share. | Any `feed` address must take any feeder, and some know only one. |
| Close the spare connections. | What a feeder writes before it notices is lost, with no crash to excuse it. |
| Move only those that came during a fault. | They go to the next address, which may not be the empty node, so a second hop is needed. |
| **End our side, and read until it hangs up.** | |

A move still costs the feeder a reconnection, and its new node has to learn its delay. So a node keeps 250 more than its
share, which means that a small cluster never moves anyone. After a cut, the busiest node went from about 2,450 to 1,470
within 28 s of the heal.

That was 100 feeders a second. With all 4,000 on one machine of four cores, every shard waited for it for half a minute. Now a 25th of
the excess moves each tick. After one outage at peak, the busiest node went from 2,467 to 1,558 in 8 s.

## A node that stays slow

Waiting has a failure of its own, which we first missed. A node whose commits each take just under 2 s never sends its
feeders away, and so holds up everyone for as long as it is slow. We saw the signs of that in a run at growth, and made it
happen with a sleep in one node's commits, for 48 s, under 1,400 feeders. One run each:

| a node that is over a second behind for 5 s | median wait from 15 s on | p99 |
| --- | --- | --- |
| is waited for | 3.1 to 3.2 s | 5.3 to 5.5 s |
| sends its feeders on | 0.8 to 2.1 s | 3.0 to 4.3 s |
| **and wants none back for five minutes** | 0.7 to 0.8 s | 2.6 s |

In the second row the other node saw an empty peer, and sent feeders back. For feeders that will not move, the node also
stops asking to be waited for after 15 s.

## The first second after a move

The outside check had 350 feeders dial a node that had just started, and 52 messages took a second `seq` within a second.
The node had no floor for their clocks, so it took a late first write for a prompt one. Scorers knew those receivers as
punctual, and so took the copy for a repeat from an aircraft that updates its position once a second. Second `seq`s in
four rehearsals of a move, and the worst effect on silence in sixteen others:

| a connection's first second is | second `seq`s | cost |
| --- | --- | --- |
| like any other | 12 | |
| undated | 3 | up to 4 more silent messages in a run |
| undated, if clocked (d0b8fc6) | not run | up to 49 more, with useless clocks |
| hearsay (for 0.25 s only) | 6 | 1 to 8% more `insufficient_coverage` for 3 s |
| **flagged young, and trusted like an unlearned feed** | 3 | none silent; the mean wait rises 0.05 s for 3 s |

We tried the first three because they needed no new flag. None of them says what is true of such a copy.

## A node that is cut off

It goes on reading until it notices. It records that after the heal, when later messages have long been judged. A message
that only it heard gets no `seq`. The interface allows that if a later message was judged within 2 s of its `server_time`.
One node of three cut off for 15 s, on the fake clock, in about 105,000 messages:

| design | no verdict | of which breaches | over 5 s late |
| --- | --- | --- | --- |
| scorers wait for the node | 1 | 1 | 15,533, and without limit if it is dead |
| pass it over after 1 s, or 0.3 s; feeders leave after 2 s | 148 | 148 | 0 |
| stamp what it held when that is committed | 148 | 0 | 0 |
| feeders leave after 0.6 s | 43 to 52 | 39 to 52 | 0 |
| and only aircraft with a gap at that moment wait for it (639e1cc) | 1 to 2 | 1 | 1,711 to 2,058 |
| **or those aircraft are judged by a deadline** | 43 to 52 | 1 to 5 | 0 |

No design has the first and last columns at zero: a scorer cannot know what an unreachable node has heard.

Stamping later was not built. It gives operators nothing, and makes `server_time` untrue.

We had kept feeders for 2 s because a healthy commit can take over one. But a slow commit and a cut look different: in a
cut the other nodes' pulses stop too. That takes 0.5 s to see. A false alarm is now cheaper as well, since a feeder that
ignores being sent away is dropped only if the node still cannot record.

Holding back only some aircraft looked like the answer, and it does save every verdict. But a dead machine looks the same
as one that is cut off. Any death then left a tenth of all aircraft with no fresh verdict until the machine came back, and
p99 went from 2.1 s to 13 s. Of those late verdicts 770 were `clean` or `suspect`. Of the 44 that it saved, 43 had two
copies or fewer. An operator would not make that trade, so we removed it.

What was left had a pattern: nearly all were overtaken 2.43 s after they were read. That is the next message, 0.5 s later,
plus the 1.95 s for which a message waits after a gap. It was waiting for the very message that could not come. So the
tick now says where a log broke off, and an aircraft with no verdict since then waits only until 1.65 s after that. This
saves no verdict. It bounds how long an operator goes without news of an aircraft that the cluster has heard, which is
what the interface asks. It cost at most two more messages in a run, from slow feeds. A freeze had the same breach, for the one
entry that may be in flight. What remains is an aircraft that nobody else hears for 2 s.

The new field broke rolling upgrades. We had seen that an old archiver would drop it, and thought a line in the changelog
enough. The outside check then showed an old standby getting other verdicts, and 655 second `seq`s when it had to take
over. Scorers now write the field only once every machine has said that it runs a release that knows it.

The deadline would have been missed on any shard whose writer died too. Its standby took over after 1 s, and only then
began its own 1 s of patience. It now counts the silence that it saw while standing by. The longest pause in a shard's
verdicts when a machine stops went from 2.1 to 2.3 s down to 1.0 to 1.3 s.

## Saying goodbye

Plain Beast has no acknowledgements, so whatever a feeder's kernel has taken counts as sent. The outside check, with less
attentive feeders than our simulator's and on real machines, found four ways to lose that with no crash:

| lost | cause | cure |
| --- | --- | --- |
| 1,261 receptions, one write for each feeder that never reads | We had sent our FIN already, so closing put nothing on the wire. The next write succeeded. | Read once more, and reset. |
| 768, when all three machines were cut apart | Feeders left one node for the next just as that closed its port. 152 connections were made at their end and not yet at ours. Faster detection had made this routine. | A socket filter drops new SYNs for 0.4 s before the port closes. |
| 18,235 from one hub feeder, after a freeze of 75 s | Its backlog took longer to read than the 3 s of farewell. | The farewell lasts while a backlog is being read. |
| 1,532, with a machine held to 50 Mbit/s | Feeders had hung up at once, but TCP was still resending their last writes when we reset them. | A silent connection is kept for 30 s, and reset only just after it sends. |

That last cure was not enough. Two more caps on real machines lost 112,293, as feeders went on writing for 4 to 7 s before our
FIN reached them, and had far more queued than their first delivery. A node now looks at how many have acknowledged the FIN,
and on a choked link resets nobody for 30 s. In a namespace held to 1 Mbit/s for 25 s, the loss went from 1,573 to none, in
one run each. At 3 Mbit/s neither lost any.

Our first form of the fourth cure reset a connection at its first short read. The test for the third caught that: a window
that reopens in steps gives short reads in the middle of a backlog.

### A reset needs a clear path

A choke still lost 227 receptions in one run, and we expected a sixth flaw in the farewell. Five runs of that fault lost
none, so we halved the cap and captured the packets. Two runs lost 3,065 and 2,719. In the first, 84 connections never
finished, and the feeders' kernel counted 84 `TCPAbortOnTimeout`. The rig's queue was in the feeders' own kernel, and Linux gives
up a closed socket after a few seconds if its own queue refuses the packets. With the queue at the machine's end, the same
code and seed lost none. No node can cure that. Keeping the feeders would only keep the link full.

Longer chokes did show flaws of ours. At 30 s we reset 160 connections whose feeders were still resending. And an answer
to the FIN of an earlier outage passed for a sign that the link was clear. One rule now replaces the timers: reset only a
feeder that still writes, and only if it and nearly all others have just acknowledged the FIN at the first try.

| option | why not |
| --- | --- |
| Never reset. | A feeder that never reads would stay on a node that is cut off for as long as the cut lasts. |
| Ask only the one connection. | On a link that drops half its packets, a quarter of the FINs are answered at once. |
| Ask only the crowd. | One feeder's own uplink may be the slow one. |
| Ask the receiver's clock whether its frames are fresh. | Many feeds have no usable clock. |

Only the chosen rule was built, and the runs are of its successive forms. Receptions lost in namespaces, by feeders that read unless they are `mixed`:

| cap and queue | for | world and seed | 412a943 | with the rule |
| --- | --- | --- | --- | --- |
| 1 Mbit/s, 1.5 s | 25 s | small, `mixed`, 20001 | 318 | 0 and 0 |
| 1 Mbit/s, 0.2 s | 62 s | crowded, 16201 | 10,190 and 8,834 | 4,511, and 27,473 on two cores |
| the same | 62 s | crowded, `mixed`, 16200 | 25,701 | 9,069, 4,641 and 17,232 |
| 0.3 Mbit/s, 0.05 s | 60 s | crowded, 15206 | 233,362 | 105,189 |
| 50 Mbit/s, 1.5 s | 62 s | peak, 16400 | 2,196 | 0 |

In the run that lost 4,511 the capture has no reset of ours. The other machines kept offering 1.7 Mbit/s, so the link never
cleared. Feeders lost every retry until their kernels gave up, or the run ended. To them such a link is cut.

The peak run with the rule was worse in other ways: 6,662 silent against 4,276, 712 second `seq`s against 18, and late until 69 s
after the repair against 50 s. It also had 23 false incidents, traced to a calibrator that took over after being cut off. That
is one run each on a busy machine, so we do not know how much of this comes from recording the late frames.

Keeping connections made a new error. A feeder came back to the same node, and then its old connection delivered frames 96 s
old. They looked like a restarted clock, and were taken for live: 73 and 63 second `seq`s in two runs. A connection that was
sent away and replaced now counts as a backlog of unknown age. The next run had 10.

A feeder that never reads loses any write that crosses the reset. So the reset now follows a write by at most 10 ms, where it
followed a sweep. On loopback, 3,000 resets lost 2 frames before and none after, which is too few to prove much. Such
feeders leave 1.7 s after a cut in place of 4.0 s. That did not cure a cut's silence (19 messages before, 22 and 23 after):
those that we looked at were of aircraft that no other node heard for over 2 s. With Nagle's algorithm on, a feeder still loses
what its kernel holds. One that never reads and has nothing to write cannot notice even a reset.

### What never arrived

Half an hour on real machines still lost a few hundred receptions in two ways. Neither had reached a node.

**At 50 Mbit/s.** We captured both ends during two caps of 60 s. The link dropped 42% of the feeders' packets for the whole minute,
though they had all been sent away in its first seconds. A feeder hangs up on our FIN, and its kernel goes on resending at doubling
intervals. For 2 of 1,333 and 1 of 1,381 connections every try was lost, the last at 56 to 58 s. Linux allows a closed socket no further
one, and `TCPAbortOnTimeout` rose by 2 and by 1. We had suspected our resets. There were none on an open connection: three that looked
like it answered resends of data that had long been read.

These machines use BBR, which does not slow down for loss. With cubic on the servers, two more caps gave no such abort, and every
feeder's kernel had sent its FIN by 18 and 44 s, against 70 and 105 s. That is too few to promise anything.

| option, none built | why not |
| --- | --- |
| Send no FIN, since an open socket resends for 15 minutes. | A third of the feeders go unjudged for the whole fault, and drop what their buffers cannot hold. |
| Send it only to a connection with no hole in its stream. | A write can still cross it. And it keeps the worst-placed feeders on the choked node. |

The same caps leave 4,000 to 7,000 messages silent. The node reads for 3 s, and cannot commit until the cap ends. Scorers wait 8 s for it, so
what overtakes those messages comes too late to excuse them. Not waiting would trade that for the [slow commit](#a-thaw) that waiting saves.

**Before a power cut.** Nine of 1,573 connections lost everything from 1.75 s before it. We had expected a slow commit, but an entry
holds all connections alike, and the others lost nothing so old. The times at which feeders noticed the cut tell why. A reset comes only in answer to a resend,
and 1,559 had theirs within 2.1 s of the cut. Eight of the nine were among the ten that had theirs next, 3.8 to 4.4 s after their first lost write.
That is the fifth resend of that write, so the machine had never acknowledged it. In that second, the tunnel on the load's machine was using
a whole core, which is the likely reason. There is no capture of that event. One of another power cut had no write unacknowledged for over 0.2 s.

**Late after a cut from everyone.** The same doubling explains verdicts that came up to 49 s after a cut of 20 s. In a capture, resends
fell about 33 and 67 s after it began, and 314 of 1,572 connections got to their end only at the second. That is feed delay, which the
interface excuses from its 5 s. Its sentence on `delayed` names no such exception, but read that way `delayed` could never be false, since any feeder
may be holding a frame. We could show `delayed` while a connection that was sent away stays open. One dead feeder would then keep it on.

### A full disk

In the long run of 9de4030, all three disks of one cluster filled. A node had read 275,617 receptions that neither the log nor
its own disk would take, and a scheduled restart 13 s later lost them. We had put the held batches on a disk that fails for the same
reason as the log. The node now reserves 32 MiB, and shrinks that just before each write that the disk refuses. Deleting it whole would
hand the room to the storage node. Refusing to stop would not survive a crash. Neither was built.

### A second SIGTERM

On real machines, each restart that signalled all of a machine's processes lost 6,000 to 13,000 receptions. It looked as
if the farewell needed the storage node. In fact the supervisor's own SIGTERM came second, and cancelled the farewell.

## What it costs with no fault

`bench peak` on eight cores, old and new in turn on three seeds, with the other changes up to 6eab490: 3.16, 3.30 and
3.51 cores before, and 3.36, 3.36 and 3.32 after. The p99 was 2.14 to 2.15 s in all six, and no verdict was missing.

## One false incident

One of these runs opened an incident on an honest aircraft in the middle of a freeze. It looked like the fault's doing, and
was not. The simulator had given that aircraft 570 m of navigation error, the arrival times measured 570 m, and the incident
closed 40 s later. That is the detector's own tail: one in about 4,500 flight-hours here.
