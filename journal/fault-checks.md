# Checking the promises from outside

## The problem

Each part had its own fault tests, and all passed. None of them said whether an operator, behind
real sockets, gets what the interface promises while the parts fail together. Every bug below is at
a seam: each side was right by its own contract.

## How the record is checked

The rig keeps two things apart: a record of what was sent and received, and queries over it. The
queries are SQL in DuckDB. One promise is three to ten lines that return the offending rows, so a
failure is its own example, and the same tables serve for diagnosis. Half an hour of peak is 390 million
receptions, too many for 32 GB of memory. Nearly every promise is about one aircraft, so the queries run on a
slice of the aircraft at a time, in about 10 GB. Short runs use two slices, so that planted bugs try the same path.
On a record damaged at random, which broke 21 promises, the sliced and the unsliced check reported the same 21.

The clients share no code with `skywatch.client`, so that a mistake in reading event ids cannot
cancel out. They have three habits. The *restless* one hangs up every few seconds, which makes each
run hundreds of resumptions instead of one per fault. The *latecomer* takes one event and returns
when it is all over, so it reads from disks that have since been emptied, aged and damaged.

The trap in `delayed` is that a gateway which always says so passes. So "on time" also fails a
`delayed` outside a fault's window.

## What it found

| seen | cause | cure |
| --- | --- | --- |
| 12,020 verdicts up to 15 s late under `delayed: false`, after freezing everything | A thawed ingest node stamps its backlog with the present, so its watermark leaps while the engine still holds the messages. | A gateway counts a leap only 4.5 s later. 2.75 s, the engine's longest wait, left 14 at peak, where the backlog takes time to read. |
| 152 messages swapped in the same run | After a thaw, ingest zeroed lags under 2.5 s, though the clocks knew them. | Keep them. |
| Well-heard messages with no verdict after a thaw (7,487 at peak) | A lone copy of unknown age was rightly put first, but its wrong time then made the next ones look late. | Its time is made to agree with its place. |
| Two `clean` verdicts 200 km out, with the incident open, in a rolling restart | Clock evidence lapsed for a second, and the fingerprint's 100 km counted as fine enough. | The fingerprint never clears what arrival times dispute. |
| 8,369 receptions lost with two full disks | Ingest closed its sockets 1 s after sending feeders away. A busy feeder had not noticed yet. | 3 s. |
| 101 messages with no verdict, after ingest nodes crashed in an outage | One log had been passed over as the outage began. The other came back 0.15 s sooner, and ran 2 s ahead. | A shard that is over 5 s late waits for all its logs. 2 s was too short (339 more, with two logs 3.6 s apart), and so was a quarter of the outage (122 and 129 more, in two runs of six). It is now [8 s](pacing-ticks.md#after-an-outage), and six runs of the final rule lost none. |
| 597 messages with two `seq`s in the same run, and 6,086 on a flapping link | A late copy of the last message judged looked like an aircraft standing still. | Its time rules that out. |
| `status` never passed again, after power loss and an empty disk | JetStream called a replica current, but after an interrupted catch-up it served no reads, so it was never made leader. | After 30 s it is made leader anyway, which revives it. |
| `start` said that a node had not started, when it had | Its one second was meant for seeing a killed process dead, but also bounded the launch. 22 launches at once on a busy machine took longer. | A launch has 20 s of its own. |
| `replay` failed on a healthy cluster | It chose its checkpoints first, and one was trimmed before it was loaded. | Choose when loading. |

I expected losses in storage: old disks, empty disks, flipped bits. There were none. The
trouble was nearly all in time. A node that comes back is not wrong, only late, and each stage had its own
idea of how late a reception can be.

## Three promises that cannot be exact

The first runs broke "no silence", "one seq a message" and "in message order" with no fault at all,
for about 4 messages in 100,000, nearly all in a feed's first seconds. A lone copy from a receiver
whose delay is not yet known cannot be placed surely, and equal bytes half a second apart may be one
message or two. An exact check could never pass, and would hide the rest.

A plain allowance of 0.1%, the detection target's, was too loose: the 152 swaps above were 0.04% of
their run. Faults strike in bursts, so the check also allows only 1% of any one second. That caught
four of the bugs above. Every allowed case is still counted in the report. The order of `seq` itself, and all else,
is checked exactly.

The 0.1% is slack. In the last full run the worst promise of any passing cluster erred on 0.007%, so
0.02% would probably do. The limit for one second does the work: the 187 swaps below were 0.06% of
their run.

## Two misses that took longer

An ingest node that is cut off from its peers leaves some messages without a `seq`. That is a
[choice](stalled-ingest.md#a-node-that-is-cut-off), so the check stays, and fails on such a
partition. It is worse when feeders herd. They move to the next address and never back, so after two
partitions all 4,000 were on one node, and cutting that one off cost 71,091 messages, not 3,655.

On commit 597d56c, 187 messages were out of order after a machine was frozen. The load was 130,
which I blamed at first. But 18 feeders had connected during the freeze, since the kernel accepts for
a stopped process, and nine seconds of their clocks arrived with no floor to measure from. Dating such
a burst by its newest frame left 45. The whole suite then passed, but it draws other seeds, so that
cleared nothing. The cure took [a faster instrument](ordering-backlogs.md). This was the run:

    python -m tests.faults local --out run/faults --seed 4 --each 5 \
        crash-keeper crash-storage crash-supervisor freeze-machine old-replica

## A second look, from the interface

The promises were listed afresh from the interface, before reading the rig. Four had no check from outside: the `lost`
event, a sign of life every second, an alert's promptness, and that each archiver holds everything. A dispatcher that was
minutes late would have passed. The new features got faults too, and partitions came onto one machine, in network
namespaces. That found:

| seen | cause | cure |
| --- | --- | --- |
| After `machines balance`, the added machine crashed and never came back. | A running server went on reporting the replicas that it had started with, though they had moved away. The gate waited for those to catch up. It shows only on a server that was restarted with data, which a test of a fresh cluster never has. | The gate ignores lanes that a server no longer holds. |
| An interrupted `machines remove` refused to run again. | It asked for healthy machines, and its own first step had unsettled them. | The second run waits. |
| After an outage, a verdict 27 s old stood for 10 s more before `lost`. | Silence was counted from the tick that took the message. | It is counted from the copy's `server_time`. |
| 243 messages with no verdict, after two storage nodes bounced. | An outage of 2.5 s did not count as one, so the log that came back second was passed over. | [A hole of 2 s counts](pacing-ticks.md#after-an-outage). |
| After a power cut on all three machines, one lane had no leader for good, and `export` failed. | A purge deletes the synced files, and those that it keeps may never have been synced. | [The gate finishes the purge](power-cuts.md). |

The last is in storage, where I had written above that nothing went wrong. Killing processes could not show it, since the
page cache survives. The earlier runs on real machines passed their power cuts: it wedges only a lane that is idle, just
after a trim. Our first cure passed five cuts in one run, and was [for another bug](power-cuts.md).

At peak, machines of 4 cores missed what earlier ones of 6 had held. We did not trace each miss. In the two that we looked
at, feeders had herded onto one node, 2,551 and 3,999 of 4,000. A thawed ingest node was also passed over while it read
its backlog, which the rehearsal could not show, since reading takes no time on a fake clock. Both have
[their own page](stalled-ingest.md).

One planted bug, a late share left in its segment, was missed, and we replaced it with shares that overlap. The fault had
frozen one archiver drawn at random, which may have been the author both times. It now harms each in turn.

## The rig's own mistakes

- Feeder processes stopped a second apart, so the truth lacked the last second: 32,001 verdicts
  seemed to be for messages never sent.
- The first check of `lost` asked for one after a total outage, through which clients saw `delayed`. It also took an
  aircraft's last message by arrival, but a thawed node gives its whole backlog one time.
- It asked that clients be told of an outage that had killed every gateway.
- One limit of 200 MiB covered floods and stalled clients alike. A flood rightly fills a gateway's
  ring, which has its own limit, so they are now two faults.
- With the gate removed, an old disk did not just lose entries. It wedged the cluster, and `export`
  failed, which crashed the checker instead of failing a promise.

## A third look: other feeders, two releases, and the peak twice

The rig had one kind of feeder, which notices a close within milliseconds and knows every address. It ran one release. And
only the peak world was large enough for feeders to be spread. So it got [feeders with habits](../tests/faults/habits.py),
[upgrades](../tests/faults/upgrades.py) and a world of 1,400 receivers. The first run of the new feeders found a loss whose
cause was already in the release.

| seen | cause | cure | afterwards |
| --- | --- | --- | --- |
| 1,261 receptions lost in a rolling restart and a cut, one write from each of 503 connections that never read. | The node had already sent its FIN, so closing sent nothing. The feeder's next write succeeded, and only that drew the reset. | Read once more, and close with a reset. | 0, on the same seed |
| 655 messages with two `seq`s in a half-upgraded cluster, when a scorer died while an ingest node was frozen. | A new field of the tick changed verdicts. The old standby ignored it, went adrift, and took over with no evidence. A plain upgrade did not show it. | The field is used only once every machine has the new release. | 2 |
| 94 messages with two `seq`s, as 350 feeders with one address came back to a restarted node. | A connection's first write holds frames up to 0.8 s old. With no prompt frame to measure from, they looked like repeats. | A connection's first second is trusted less. | 4 |
| 768 receptions lost at peak when all three machines were cut apart. | Nodes now give up within 0.6 s, one after another, so feeders pour into the last. 152 connections were complete at the feeder when the port closed, but not yet at the node. | Ignore new SYNs for a moment, then close. | 0 in two splits |
| 18,235 receptions of one hub feeder lost after a freeze of 75 s. | Its last 36 s were still in its own kernel when the node's 3 s of farewell ended. | The farewell lasts while a backlog is being read. | 0 |
| `status` failed for 163 and 123 s after two full disks were freed. | An archiver kept its complaint until the next segment was listed. | It is dropped once there is room. | 22 and 25 s |

Three of the six are the same mistake: TCP has taken bytes from the feeder that the node has not seen, and the node closes.
There was a fourth. A machine held to 50 Mbit/s sent its feeders away within a second and lost 1,532 receptions,
probably because their last bytes took longer than the farewell to get through.

The peak schedule ran twice on the same fifteen servers, before and after the last cures
(c093401 and eeae08b). The second run lost less and was
much later: after nine total power cuts, verdicts were late for 10 to 27 s, where they had been for 11 to 18. Between the runs
ingest nodes also learned to shed feeders when they fall behind. But one server used 87% of its cores with no fault, where it
had used about 60%, so the machines had changed too. We did not run the two versions alternately, and cannot say which it was.
That is the next thing to measure. In the worst case a thawed node sent all its feeders to that server, which then had 2,846.
A thawed node now keeps them 5 s longer. In four freezes on new machines no feeder moved, and verdicts were late for 7 to 10 s.

The slow link got a cure too: after the farewell, a connection is reset only just after it has delivered something. It did not
work. Two more trials lost 112,293 receptions. This time feeders heard that they should leave only after 4 and 7 s, and lost
what they had written up to 7 s before. We did not trace it. On a link that choked, one delivery need not mean
that nothing more is queued.

"No silence" understates a freeze. At peak, 15 s of it left about 24,000 messages with no verdict, and the interface excuses
nearly all, since they were read after later ones had been judged.

The rig had three mistakes of its own:

- It dropped all verdicts for the flood's 256 addresses, even with no flood, so a simulated aircraft with one of them was
  silent. They are now set aside only in a run with a flood, as shared addresses.
- A frozen gateway excused pauses on every gateway. The first version of the stricter check excused the wrong one, because
  `status` lists nodes by machine and addresses by number. The five records that it failed passed once that was put right.
- Its clients searched all of an unfinished event at each chunk. On an event of 11 MB that looked like 1.8 s of silence. With
  a linear reader one pause of 1.01 s was left, and still failed.

The rehearsal moves a cut-off node's feeders after 0.6 s. On a real cluster, those that read left at 0.6 s, and those that never
read from 3.6 s. The rehearsal has only the first kind, and its work takes no time, so its zero is a best case.

## Half an hour at peak

No run had lasted over 11 minutes. Two clusters, of 4 and of 8 cores a machine, now ran one schedule of 24 faults for 32
minutes, first on 2ad0ee0 and then on fa32c3e.

| 4 cores / 8 cores | 2ad0ee0 | fa32c3e |
| --- | --- | --- |
| false incidents | 77 / 0 | 0 / 0 |
| receptions lost in three restarts | 34,498 / 22,652 | 0 / 0 |
| receptions lost at 50 Mbit/s | 4,225 / 2,811 | 255 / 373 |
| silent after a 75 s freeze | 2,262 / 5,669 | 23,959 / 2,431 |
| late until, after that freeze | 12 / 10 s | 100 / 23 s |
| late until, after 50 Mbit/s | 14 / 16 s | 17 / 53 s |
| late until, after a freeze with a power loss | 59 / 8 s | 56 / 18 s |
| cores in use with no fault, of 4 | 35 to 49% | 58 to 73% |
| of which the tunnel, the same program in both | 0.27 to 0.32 cores | 0.39 to 0.42 cores |

The false incidents came 20 to 49 s after the third power cut on all machines, from [clocks that were learned
wrongly](evidence-after-outages.md). Eight more cuts side by side gave 96 on 2ad0ee0 and none on c183c63. The false clean
that one machine showed after an outage is on that page too. The restarts sent SIGTERM to every process of a machine, so an ingest node got two, and the
second cut its farewell short.

The second run was later and more silent. Its machines were slower, as the tunnel shows, and its seed was another. But a thaw is
now read at once, and standbys give way to verdicts, so the code may be the cause: on 4 cores a standby stayed seconds behind for
a minute. Side by side on one host, the newer code was [no later after that freeze](stalled-ingest.md#a-thaw). The other faults have not been compared so. In both runs'
overlapping fault, one machine ended with most feeders and over 40 of the 45 verdict streams, and its gateway was the last to catch up.

Between the two, 1b022ed ran five of the faults on two clusters of 4 cores. Neither lost a reception, at 50 Mbit/s or otherwise,
so one clean trial of that fault shows little.

The rig changed too:

- The servers of the first run had no compiled bytecode until the first power cut on all, which slowed each start.
- "Kept a feeder" excused any address that had crashed at any time, so in a long run it excused all. It now asks that the node
  was down in that outage. It excuses a feeder that never reads and wrote nothing, which no server can tell of a close.
- A gateway whose machine has lost power counts as unreachable, as a frozen one does. The first run counted its silence.
- `choke-machine` queues in the feeders' own kernel, which gives up on a closed socket. `choke-link` queues at the machine.
  Both stay.

## The archive on the disk that fails

Those runs kept the archive on a second disk, since the one that loses power holds 8 GB and half an hour needs 11. On 9de4030 the
archivers wrote to it, and a script moved their files off after two minutes, leaving links. The schedule was the same
([figures](#at-peak-on-separate-machines)).

| 4 cores / 8 cores | fa32c3e | 9de4030 |
| --- | --- | --- |
| receptions lost | 255 / 673 | 275,617 / 0 |
| silent, in the first 19 faults | 32,268 / 7,473 | 4,979 / 848 |
| silent after a 75 s freeze | 23,959 / 2,431 | 2,175 / 12 |
| late until, after that freeze | 100 / 23 s | 78 / 22 s |
| late until, after 50 Mbit/s | 17 / 53 s | 4 / 0 s |
| late until, after a freeze with a power loss | 56 / 18 s | stopped / 26 s |
| late until, after two full disks | 35 / 11 s | 61 / 9 s |
| late until, after power loss on all | 11 to 16 / 12 s | 12 to 24 / 14 to 18 s |
| cores in use with no fault, of 4 | 58 to 73% | 69 to 84% |

Power cuts did the archive no harm: all six copies matched the export. The small disk showed something else, which no promise
looked for, because "archived by all" asks only at the end. The archive can stand still.

- On 4 cores it had listed 21 segments after 21 minutes, where 8 cores had listed 38. Segment 22 was then begun at least five
  times and not finished, through three power cuts on all machines, a slow disk and two full ones. On 8 cores, segment 41 took 4 minutes.
- Each attempt had more to write than the last, and the abandoned ones stayed in `incoming/`: 0.8 GB on each machine. The
  untrimmed checkpoints were 2 GB.
- `status` passed with 7 minutes unarchived. It counts from an archiver's start, or its last attempt, not from the last segment.
- When the disks filled, ingest nodes could not hold their last 3 s on disk. One was stopped by the schedule 13 s later, logged that
  its receptions were held on disk, and lost them. The other two lost none.

The loss is cured by [a reserve](#the-ingest-nodes-reserve) on the disk. The stall is not. We do not know whether fa32c3e stalled too: it had more room, and its segments were not timed. A disk sized as
[performance.md](../docs/performance.md) says would not have filled in 8 minutes.

### A long freeze, old and new

One local run was far worse after a 75 s freeze than any of fa32c3e, which looked like the new thaw's doing. It was the seed:
feeders began sending to the frozen node, which had no floor for their clocks. Both commits ran side by side, with `long-freeze-machine`
alone on six fresh seeds, and three times with the first three faults of that run.

| in the freeze | e0cc51e | 9de4030 |
| --- | --- | --- |
| 23600 to 23602, 23610 to 23612: silent | 0 to 18 | 0 to 11 |
| 23002: silent | 216 to 272 | 246 to 337 |
| 23002: out of order | 509 to 603 | 347 to 553 |
| 23002: late until | 14 to 15 s | 12 to 14 s |

## Five more promises

The interface also says where suspects go, what an operator is not sent, when `lost` is due and when an incident closes. The docs
promise webhooks. Each got a query and a planted bug. All five held in every run of 9de4030, with 1,436 closings and 77,300 `lost`
events in the long run on 8 cores.

- The first "lost is deserved" failed on older records of cuts, chokes and stalls, for up to 98 events in a run. A stalled node
  held the aircraft's only copies. Not to say `lost` would leave a stale `clean` standing, so the check now excuses a message in between
  while clients see `delayed`. It never excuses a `lost` that comes early.
- "Sent where heard" asks for half of a suspect's verdicts, since they are routed by an estimate.
- The planted bugs in closing were missed twice, in runs of 60 and 90 s. A spoof lasts 45 s and clearing takes 30, so nothing had
  closed. They now use a fault of fixed length.
- A silence that ended with the end of its stream was not counted as a pause. It matters now that gateways end streams.
- The list of clients was taken from the verdicts delivered, so one that was sent nothing was owed nothing. That hid the
  latecomer of the stopped cluster. The list now comes from the record's files. The long runs were checked before this was mended.

## The figures before late verdicts

Every run of commit 9de4030 is counted here, but for a [comparison with the last release](#a-long-freeze-old-and-new).
"Late until" is when the last verdict came that had waited over 5 s, in seconds from the repair; 0 means before it.
"Silent" counts the messages that broke "no silence".

### At peak, on separate machines

4,000 feeders, 18,000 aircraft with jamming and other spoofs, and 40 operators (`load --seed 23001`), against
three AMD EPYC virtual machines over TLS and tunnelled networking. Two clusters went through the same 24 faults
side by side, in one unbroken run of 33 minutes each. Power cuts dropped the unsynced writes of every node,
archivers included. The data disk had only 8 GB, so archived files were moved off it, behind links, when two minutes old.

**The cluster of 4 cores stopped in minute 30, with all three disks full.** Its archive had listed nothing for
8 minutes. The last five faults therefore tested little there. It was given larger disks after its clients had
left, and `status` passed 42 s later. On 8 cores the archive stood still for 4 minutes, and recovered.

| | 4 cores a machine | 8 cores |
| --- | --- | --- |
| share of the cores in use, before any fault | 69 to 84% | 31 to 56% |
| receptions sent | 346 million | 395 million |
| excused: written at a power cut, or given up by the feeder | 1.6 million | 1.9 million |
| verdicts; incidents | 56 million; 1,473 | 63 million; 1,631 |
| verdicts replayed exactly, on a fourth machine | 406 | 441 |
| messages with two `seq`s; out of order (within the allowance) | 238; 87 | 598; 306 |
| promises held, of 27 ("bounded memory" is checked only on one machine) | 21 | 23 |

Neither had a false clean, a false incident, a gap, a fork, or an alert lost or repeated. On 4 cores that leaves out the
client that first asks after all the faults, which the stopped cluster could not serve. Every archiver's ids had the
export's counts and checksums. In the tables, each pair is for 4 cores / 8 cores.

| fault | lasted | late until | silent | `status` passed after |
| --- | --- | --- | --- | --- |
| none, at the start | | | 25 / 22 | |
| a machine cut from its peers but not its clients | 20 s | 12 / 3 | 36 / 33 | 18 / 15 s |
| one that cannot send | 20 s | 11 / 2 | 191 / 74 | 17 / 14 s |
| one that cannot hear | 20 s | 7 / 3 | 402 / 492 | 18 / 18 s |
| one cut from everyone | 20 s | **46 / 45** | 251 / 14 | **over 69** / 11 s |
| a flapping link | 13 s | 2 / 1 | 1,454 / 21 | 16 / 7 s |
| all three apart | 20 s | 20 / 5 | 6 / 7 | 26 / 11 s |
| one held to 50 Mbit/s | 60 s | 4 / 0 | 327 / 50 | 25 / 19 s |
| one frozen | 15 s | 11 / 4 | 8 / 0 | 26 / 11 s |
| and for longer | 75 s | **78 / 22** | 2,175 / 12 | 72 / 30 s |
| one frozen, and power loss on another | 17 s | stopped / **26** | stopped / 191 | stopped / 34 s |
| power loss on one | 15 s | 0 / 0 | 1 / 1 | 29 / 14 s |
| and back with an empty disk | 10 s | **29** / 0 | 1 / 2 | 67 / 37 s |
| and back with a disk 7 minutes old | 15 s | 0 / 0 | 0 / 1 | 56 / 26 s |
| power loss on all, three times 75 s apart | 10 s | 12 to **24** / 14 to 18 | 8 / 113 | 30 to 36 / 18 to 24 s |
| each machine restarted in turn | 4 to 6 s | stopped / none late | stopped / 3 | stopped / 17 s |
| a disk held to 50 operations a second | 25 s | 7 / none late | 1 / 1 | 7 / 4 s |
| one full disk | 30 s | **21** / none late | 1 / 1 | 31 / 16 s |
| two full disks | 26 s | **61** / 9 | 91 / 4 | 30 / 15 s |
| a clock stepped 5 minutes ahead | 15 s | none late | 1 / 0 | **over 38** / 1 s |
| and behind | 15 s | stopped / none late | stopped / 1 | stopped / 3 s |

| promise missed | when | size |
| --- | --- | --- |
| **recorded once** | As the disks filled, one ingest node could not save what it held. It was restarted 13 s later. The [reserve](#the-ingest-nodes-reserve) is for this. | 275,617 / 0 receptions |
| **no silence** | As in the table. On 4 cores, 126,064 more were recorded as the disks filled, and not judged while clients listened. | 4,979 / 1,043 messages |
| **on time** | The bold figures, and the stop. | waits of up to 107 / 93 s |
| **on time** | `delayed` came and went outside the excused time: on 4 cores before the first fault and after nearly every one, and on 8 after the clock was stepped ahead. | up to 104 / 36 s after a repair |
| **delay is shown** | The cut from everyone. Feeders' kernels resent what they held long after the heal, which is also that row's lateness. One more at 50 Mbit/s, on 8 cores. | 6,193 / 6,301 verdicts |
| **streams stay alive** | 50 Mbit/s; and on 4 cores, the long freeze and the slow disk. | 218 / 116 pauses of up to 6 s; 16 / 0 of up to 1.2 s |
| **status is true** | On 4 cores, it had not passed when the next fault came. | twice, and the five faults of the stop |

These machines' speed varies from run to run, so [earlier runs](#half-an-hour-at-peak) compare only roughly.

### On one machine

31 clusters, up to eight at a time, each with its load on 3 cores of an AMD EPYC: 125 faults and 88 million
receptions. None lost a reception or an alert, or had a false clean or a false incident. Sixteen kept all 28
promises. `bugs` caught 29 of 30 planted bugs, and the last once its run was long enough for an incident to close.

| `local` | seeds | clusters that kept all | missed |
| --- | --- | --- | --- |
| all 69 faults | from 23000 | 12 of 14 | A 75 s freeze, in which feeders began sending to the frozen node (23002). **No silence**: 328 messages. **In message order**: 390. **Streams stay alive**: 10 pauses. **On time**: `delayed` at lags of about 1 s in the flood (23008). |
| 12 of them again | 22003, 22007 | 1 of 2 | **No silence**: 22, of which 16 as a machine froze (22003). |
| 7 partitions | 23100 | 1 of 1 | |
| `choke-machine`, `crowded` | 15100, 15200, 22400, 23400 | 0 of 4 | **No silence**: 197, 151, 101 and 100. **One seq a message**: 89, and **in message order**: 62 (15100). |
| `choke-link`, `crowded` | 22410, 23410 | 0 of 2 | **Streams stay alive**: 14 and 22 pauses. **No silence**: 155 (22410). **One seq a message**: 145, and **in message order**: 133 (23410). |
| `choke-link crash-two-replicas`, `small`, `mixed` | 20001 | 0 of 1 | **No silence**: 36. **Streams stay alive**: 3 pauses. **Status is true**: it passed as the choke began. |
| a cut, two crashed replicas and a rolling restart, `mixed` | 15300 | 0 of 1 | **No silence**: 26, of which 19 in the cut. |
| 6 faults, `crowded`, `mixed` | 22200 | 0 of 1 | **No silence**: 105. **One seq a message**: 1,361. **In message order**: 3,718. Starting nodes left the load no CPU, and it wrote every frame up to 4.5 s late. |
| the same on 6 cores | 22200 | 0 of 1 | **No silence**: 56, of which 52 in the cut. |
| an upgrade from e0cc51e, one machine at a time with faults between, compiled beforehand | 23300 | 0 of 1 | **On time**: `delayed` until 21 and 24 s after two restarts. |
| the same from e740dd0 | 22300 | 0 of 1 | **On time**: `delayed` until 20.2 s after two restarts. **Streams stay alive**: 7 pauses. |
| `upgrade-up`, from each | 23310, 22310 | 2 of 2 | |

In the 69 faults, the three inferred promises erred on 979 of 5.8 million messages, 899 of them in that freeze. With any
one node or machine crashed, the longest wait was under 4 s.

### The ingest node's reserve

Commit 378deaf differs from 9de4030 only by that reserve, and has not run at peak. On one machine, each ingest node's
folder was a full 100 MiB tmpfs. Two storage nodes were killed, and 10 s later the ingest nodes were stopped and started again.

| commit | stopped by | seed | receptions lost |
| --- | --- | --- | --- |
| 9de4030 | SIGTERM | 23700 | 22,018 |
| 378deaf | SIGTERM, in two such outages | 23700 | 0 |
| 378deaf | SIGKILL | 23701 | 0 |

Those two clusters of 378deaf kept all 28 promises. So did six more (23800 to 23805), through 17 faults of ingest nodes,
majorities, disks and links, and `upgrade-up`.

### On a fake clock

`python -m tests.faults rehearse --seed 23500`, and the same with `--clocks useless`. The counts are of
messages with no verdict / with two / out of order, in about 100,000 (207,000 for the 90 s cases).

| mishap | with clocks | with useless clocks |
| --- | --- | --- |
| none | 0 / 0 / 1 | 2 / 3 / 6 |
| one ingest node frozen for 15 s | 0 / 0 / 1 | 3 / 3 / 6 |
| all frozen for 15 s | 0 / 0 / 1 | 3 / 17 / 17 |
| one frozen for 90 s | 1 / 0 / 1 | 53 / 16 / 48 |
| a quarter of the feeders stalled for 90 s | 1 / 0 / 1 | 8 / 10 / 35 |
| one cut off for 15 s | 3 / 0 / 1 | 5 / 2 / 5 |
| the most in any of the other eight | 4 / 0 / 6 | 6 / 5 / 15 |

## Late verdicts and two connections

The interface now has a place for every message, so the checks could become exact. "No silence" and "one verdict a message"
lost their allowance and the excuse for overtaken messages. Ten promises are new, and 28 became 38.

### What is one message

Equal bytes had been left out of "no silence", since they cannot be told apart from outside. But the interface says when they
are two: a counter or a repeat on one connection shows it. So the rig now takes the most copies that any one receiver has as
a lower bound on the verdicts, and the simulator's count as the upper. Receivers that ever had more copies than there were
messages (echoes, merged radios) prove nothing. Nearly every silence and second verdict found since has been of this kind, and
the old check would have seen none of the silences.

### Who is to blame for a wait

`partial` excuses a message that only the sick node heard. The rig knows which addresses each copy was written to, and which
nodes it harmed, so it needs nothing from inside. With two connections it also records frames that neither connection took.
That found the one loss in which the server dropped nothing: it had closed a receiver's only working connection.

The rig's clients stay 3 s on a silent gateway, though the interface would let them leave after one. Changing that would have
changed the workload, so "one failure delays nothing" takes the extra time off the wait instead. The tables show waits whole.

### What it found

| seen | cause | afterwards |
| --- | --- | --- |
| Two connections: 9 and 18 receptions lost after a silent power loss. | The dead connection lingered in TCP's backoff, and the live one was moved to spread load. | 0 on the same seeds |
| Two connections: 6,336 unsent in a rolling restart, and 25,465 waits over 5 s in a freeze. | Both connections had ended up on one node, which asked each receiver to move only once. | It asks every 10 s. The freeze's longest wait is 2.8 s. |
| One message in 100,000 silent with no fault, and 13 receptions in 2 million exported twice. | Equal bytes half a second apart were matched by time before a receiver's counter was weighed. | Rare with no fault; still seen in freezes |
| `lost` for aircraft that were being heard, and `incident: null` in an open incident, in nearly every run. | A thinly heard aircraft was outvoted by its own past. | Rare |
| 10 to 130 verdicts a run sent to the wrong operator. | The cure above routed a lone message by the previous claim. | 0 |
| 23,776 verdicts up to 22 s late under `partial` alone. | After an outage every log had a backlog, and each went live first. | Two lagging logs are `delayed`, and go oldest first. |
| A wrong `after_seq` in 7 of 26 runs. | Time and place disagreed, or two messages had one place. | Mostly null now |
| Two false incidents, 4 and 32 km out in altitude. | A first version of the altitude test had no patience and no bound. | None since |
| An alert that said 303,103 km, and was then cleared by verdicts of 100 km. | A jumped clock counted as distance. | Capped |
| A flood held verdicts for minutes, and 190,000 were not delivered in the run. | Each of its addresses had 4,000 copies saved up. | p99 1.9 s |
| `delayed` at a reconnection, with no lag. | The first status went out before the stream had a watermark. | 0 |
| Existing webhooks were posted area events, with their own `seq`. | | Opt-in |
| One connection: 1,711 receptions lost on a link of 1 Mbit/s. | The choked node looked well once it had shed its feeders, was sent 47 back, and closed its port while their handshakes were queued. | The port now waits for handshakes. The loss did not recur with or without that. |

### The rig's own mistakes

- The first two-connection trial at peak had waits of 74 s. The load's machine had dropped 13% of its packets, as its tunnel
  has one core. Feeders now run on four machines, which dropped under 0.02%.
- After `machines remove`, both addresses that feeders knew could be gone. That is two machines' failure, not one's.
- Two planted bugs in ordering were missed. Taking away the hold after a gap left under 0.1% late, and sorting by bytes only
  made messages late, because the engine's own guard on the exact rule caught it. Both were replaced by surer ones.
- "Most get a seq" is a share, and a run with one fault has only 20 s without one. Seed 0 breaks it with no bug planted: 19 of
  15,371, mostly before any clock is learned. The check is left as it is.

### The runs

One machine means `local` on the medium world, three clusters at a time on an 8-core virtual machine or on a busy 32-core one.

| commit | what | result |
| --- | --- | --- |
| main as of d98f8e0 | every fault but upgrades, with one connection and with two: 54 clusters, seeds 31001 to 31054 | Nearly all failed, as in the table above. |
| the same | a trial of 6 minutes at peak | One connection: 447 silent, 6 doubled. Two: spoiled by the load's machine. |
| 951b6f1 | the same 54 | All but one failed, most only on the wrong routing. One host died with about ten, some unread. |
| dc0583f | both upgrades from cb68ade, compiled beforehand | Verdicts were late for 6 and 12 s, and none was lost. 73 and 50 swaps in one second broke "in message order". |
| ece9feb | planted bugs | 37 of 39 caught. The two replacements and the fortieth were caught on f672e58 and 358f466. |
| 358f466 | 42 of the 54 | 13 kept every promise, and a rolling restart lost 533 receptions. Membership, repeated restarts and three network faults were not reached. |
| 951b6f1 | 30 minutes at peak, 22 faults, seed 35000, both ways side by side | below |
| ece9feb | 10 minutes at peak, two connections, 5 faults, seed 36000 | below |

On three machines of 4 cores, of which the tunnel takes one, a single connection used 40 to 50% with no fault, and two used 60%.
With two, 951b6f1 fell behind 25 s after a machine that had been unplugged came back, and stayed up to 160 s behind for 20 minutes.
Its scorers paid the late path's price for copies that they had already judged. The three archives still ended with the same 83
segments and 728 million rows.

ece9feb paces a backlog, and judges it three times as fast. On slower machines (60 to 90% with no fault) it stayed within 2.7 s
after the same unplugging, and after a silent power loss. But after a cut from its peers, each node in turn reached its limit of
receptions in memory and refused all its feeders, five times in a minute. With both their connections on the refusing node,
22,825 of 125 million receptions were lost. The same minutes gave 25,755 second verdicts, 29,004 receptions exported twice and 11,419
breaches of the exact rule on order. We did not trace those. After a freeze of 60 s, shards were up to 15 s behind. That is not cured.

The single connection kept 21 of 38 promises. Of 60 million messages, 1,054 had no verdict, 325 had one too many, and 237 were against both orders. Also:

- About 130 deliveries were missing and 100 misplaced, as the routing bug of that commit would do.
- "Delay is shown" broke for 87,212 deliveries after the cut from everyone, as feeders' kernels resent, and 4,402 with one full disk.
- 79 resumed alert streams waited up to 1.54 s under `: ok`, their TLS handshakes included.
- `status` had not passed before the next fault came, after the 60 s freeze and after the restarts.
- "Most get a seq" broke, counting from 20 s after each repair. Before the first fault 0.014% were late.
- The three archives had the same 65 segments and 368 million rows.

The overloaded run with two connections kept 17. Part of its backlog was judged over ten minutes late, past the engine's memory.
5.9 million messages then got a further late verdict, which the interface allows. But 639,000 got a second `seq`, which it does not,
and 731,000 were numbered against both orders. 164,000 had no verdict when the clients left, with a backlog perhaps still draining. 343
receptions were lost, 7.5 million were exported twice, and there was one false incident, eight doubled ones, and two gaps in one aircraft's `seq`
as the clients left. 13 million ids that verdicts named were not in the export. That may be because it was made in stretches, which look
only ten minutes around for named ids. None of this is traced, and no later commit has been given so old a backlog.

## The runs with repeats counted

Two runs of 30 minutes at peak had the same 18 faults, with one connection and two side by side. The hosts differed: with no fault, two
connections kept the first run's 52 to 74% busy, and the second's 56 to 62%. So the two do not compare closely.

| | c22825b, one connection | two | 5e01371, one | two |
| --- | --- | --- | --- | --- |
| promises kept, of 38 | 24 | 22 | 25 | 25 |
| receptions lost that were owed | 0 | 5, not traced | 0 | 0 |
| short of a verdict | 352 | 148 | 203 | 70 |
| one too many | 93 | 351 | 318 | 426 |
| against both orders | 761 | 2,478 | 1,361 | 115 |
| `status` passed again after the third fault | yes | not while the load lasted | yes | yes |

The first run with two connections was exported before its last backlog was in, because `status` passed too soon. That showed as 2.9 million lost receptions and
68,000 more extra verdicts, which the table leaves out. In the 26 s that were examined, every such message got its verdict later.

In both runs, most errors of order with one connection came from one fault: a machine frozen while another lost power. We did not trace them. They were numbered
5 to 10 s after they were sent, just after the repair. My guess is copies that no clock dated, whose earlier twins were in the frozen node's backlog.

Eight clusters at a time on one machine (57fa783, seeds from 93100 and 94100) then found what the runs at peak had not:

| seen | afterwards |
| --- | --- |
| With two connections, `status` never passed after three of the cuts. | [Cured](live-first.md#held-back-for-good) in ba43ff4. It then passed after all 16 network faults, on the same seeds and on four new ones. |
| A second incident for an aircraft that had been cleared | [Cured](evidence-after-outages.md#two-more-from-more-runs) in 6548608. |
| An incident for an aircraft that took off from a spoofer's airport, on another's address | [Cured later](bugs/first-seen-in-spot-convicts.md). |
| `partial` for 35 s after a dead machine was removed | Not traced. |

Neither cure has run at peak. The first eight of those clusters shared the host with ten others, at a load of up to 170.

"Lost is told" was wrong after outages. It gave a `lost` 2 s, but none if the verdict before it came from a backlog, so it asked for one when the aircraft was
already being heard again. Those 2 s now count from `issued`, and an earlier verdict that stands through the silence is owed one too. With every `lost` deleted, it flags as many rows as
before in five records of twelve, and 15% as many at the least.

Two checks are weaker than they look. "No false incident" excuses any incident after a spoof's onset, so only "one incident an episode" caught the second one above. And nearly every planted
bug's short run also breaks "most get a seq", so catching that promise's own bug proves little.

## An independent review of the changed tests

It read every change to the rig since 4e097ac, and the tests that the later fixes changed or deleted. The queries are
stricter than before, and so are the clients' 1.5 s and the removal's schedule. These are the exceptions:

| test | what it excuses | done |
| --- | --- | --- |
| The upgrade's 60 s of calm | With the usual 28 s, two spoofs still have no incident. Nothing checks that they get one within the 30 s that clocks may take, and a short spoof in that time may never get one. | Left, since a deadline would be a timed test. |
| "Lost is told" and "lost is deserved" | Any message that the engine itself calls `outvoted`. No promise bounds how many it may. | Now only on an address that the simulator gave to two transmitters. Two spoiled records show it. |
| A promise that a schedule does not try | It was skipped even if it broke. | It fails. |
| Four tests in test_evidence.py that nothing is clean | Since 2818764 their untaught crowd is never clean, so that part could not fail. | They run with both crowds. |
| Liars and wrong sites, in test_calibrator.py | It asked for 90% clean from 40 s to 120 s. 2818764 made that 77%, and the test now looks from 120 s to 240 s, which gives 95%. | Left, as that fix's cost. |
| The order of a long entry, in test_repeats.py | 66ed90d replaced equal verdicts by no verdict too many. The first test still passed. | Both run. |
| A removed machine's name | A test with a mocked sleep replaced a real cluster. It shows neither that `machines add` waits nor that the wait is enough. | Left. |

The deleted scripts for blurred towns and for a delay that was not shown pass on the fixed code.

A first version of the gate's rule for each Raft group passed its three-machine model, and deadlocked in a sixth or more of random
restarts of four or five machines. It also kept its targets when a peer came back on an old disk, as the rule before it had.
With both cured, models of three to five machines had no deadlock in 12,000 restarts, and lost nothing in 12,000 histories with
one old disk. They moved no lane, and ran no real server.

## An independent check of fee151d

`tests/finds/record/load.py`, with 60 receivers and 250 aircraft on three cores, for 150 to 200 s. At least 10% of aircraft froze, and 15% had slow fixes.

| seed | connections; share with no counter | faults | broken, of 71,000 to 97,000 messages |
| --- | --- | --- | --- |
| 77101 | one; 30% | five random | nothing |
| 77102 | two; 30% | four random | nothing |
| 77103 | one; 30% | all storage killed; two servers paused for 68 s, and ingest killed meanwhile | nothing |
| 77104 | two; all | a machine cut, another killed, one paused, two cut | 2 [against both orders](bugs/first-repeat-takes-verdict.md), before any fault. 483 receptions lost to the kill, 21 s after the cut, with both connections still on one node. With two machines cut, 26,601 found no node, and verdicts waited up to 18 s. |
| 77105 | one; 50% | ingest paused and stuttering, a machine paused, one killed; clock jumps | 1 verdict mixed two sendings. 2 aircraft were `lost` under a second early, after a last message that had no verdict of its own. |
| 77107 | two; 50% | for 130 s: ingest, two storage servers and a machine paused | Of 60,000 messages: 12 `lost` events came too soon, over four clients. Verdicts waited up to 16 s with no majority. |

## An independent check of 7c5f50b

The first four are `tests/finds/record/load.py --machines`, with 47,000 to 93,000 messages. The rest are `tests.faults local`. Up to four clusters shared five cores, which were at times full.

| seed | connections; feeders | faults | broken | on 56a4659 |
| --- | --- | --- | --- | --- |
| 88201 | two; 30% with no counter | twice, a cut and then another machine killed 20 s after it healed | nothing | |
| 88207 | two; no counters | the same once, a machine paused, a cut | nothing | |
| 88205 | one; no counters | a machine paused, one cut, one killed | nothing | |
| 88208 | one; clock jumps | a machine killed, two servers paused, ingest stopped, one link cut | nothing | |
| 88202 | two; mixed | `rolling-restart` | none of 33 | |
| 88204 | two; mixed | `remove-machine` | 1,957 of 2.9 million receptions lost. All were of receivers that fed [only the killed machine](bugs/two-connections-lose.md), 15 s after they were given new addresses. `status` had passed, and its alarm counted 48. | 1,284 lost, and three other promises broke |
| 88209 | two; prompt | `remove-machine` | One verdict too many, from a feed that was [one interval late](bugs/choked-feed-adds-a-repeat.md) with a repeat. | Not seen. `partial` lasted 36 s. |
| 88210 | one; mixed | `remove-machine` | Waits of up to 12 s, by the rig's mistake: its clients got no new addresses, and knew only the removed gateway and the killed one. They get them now. | not run |

Feeders with one connection were also sent through [a link that was cut twice](bugs/flap-drops-feeders-backlog.md): 18 s down, 3 s up, 41 s down. In two runs, all nine real readsb
feeders of 1.1 to 4.4 kB/s lost everything from the first cut, 1,265 to 3,504 receptions each, and so did one of 650 B/s, which hung up by itself. On 56a4659 four of those nine did. It seems to depend on whether
a resend falls just after the second cut. Of four feeders with buffers of 2 MB, two lost it, and none on 56a4659. With only the first cut, just what overflowed a buffer was lost.

## An independent check of 4c47b90

The harness and queries of `tests/finds/record`, with empty and old disks added. Its skies also had aircraft that hover, flicker in altitude, lose their fix, or are thinly heard.

At peak: 4,000 receivers with one connection, a tenth with no counter, and 18,000 aircraft, of which 7% freeze or have slow fixes. Cluster and load shared six cores, and one client listened.
The second run shared them with up to five small clusters too, and was behind from its seventh second. Its errors were not traced.

| | 99101: a machine paused for 15 s, later one killed and emptied | 99102, overloaded: one paused for 18 s, and another killed meanwhile |
| --- | --- | --- |
| messages; receptions | 5.3 million; 31 million | 4.6 million; 27 million |
| lost that were owed; exported twice | 0; 0 | 0; 0 |
| short of a verdict; one too many | 0; 1 | 0; 119 |
| against both orders; wrong `after_seq` | 0; 0 | 70; 32 |
| verdicts that name copies of two sendings | 0 | 449 |
| p99 and longest wait | 2.0 and 25 s | 33 and 76 s |

Seventeen smaller runs had 33,000 to 310,000 messages each. No run of either size had a false clean, a gap in `seq`, or an alert lost or repeated.

| seeds | trial | broken |
| --- | --- | --- |
| 99401, 99402, 99313, 99501 | pauses, stops, cuts both ways and one way, overlapping kills, an old majority, an empty machine | nothing |
| 99301, 99307 | no fault; a cut with an old disk, and an empty disk with a pause | 1 and 2 verdicts named copies of two sendings |
| 99304, 99305 | with counters: a second connection up to 1.5 s slower; stalled lines, restarts and a pause | only waits for the stalled lines |
| 99303, 99306, 99308, 99312 | two connections, one slower, stalled or briefly paused | [receptions doubled](bugs/uneven-connections-double.md), 11 to 602 a run |
| 99310, 99311 | wobbling bytes, with no counters; with counters and a pause | 12 and 1 [short of a verdict](bugs/wobbling-repeats-unjudged.md) |
| 99302, 99309 | each feed steadily up to 1.8 or 1.3 s late; the second with all machines killed | In the first 15 s, each had a second `seq` and 2 or 3 wrong `after_seq`. The three examined followed two messages numbered in order of arrival. 0.57% of the first were late. |
| 99201 | 760 s, with ten-minute silences and loops, a reshard and an old disk | [receptions merged](bugs/redial-merges-steady-levels.md) by `export` |

Reading the code led to [late verdicts on the wrong lap](bugs/circling-wrong-after-seq.md).

## Part of `make faults` on engine 3

`python -m tests.faults local` on the medium world, one cluster at a time on three cores that other tests often shared. Six faults took 380 to 636 s, and a membership fault or upgrade 200 to 387 s.
One planted bug and its control took 221 s. At that pace the 72 faults, 3 membership faults and 43 bugs take about four hours, and they were not all run.

| seed, commit | connections | faults | broken |
| --- | --- | --- | --- |
| 101, 4c47b90 | one | `crash-two-machines`, `old-majority`, `empty-majority`, `crash-in-an-outage`, `crash-everything`, `old-machine` | nothing |
| 102, 8d49cd9 | two | `two-damaged-replicas`, `empty-machine`, `one-after-another`, `freeze-two-replicas`, `overlap`, `freeze-everything` | 7 receptions [exported twice](bugs/frozen-cluster-doubles.md) |
| 103, 8d49cd9 | one | `flipped-machine`, `truncated-machine`, `crash-scorer-in-a-stall`, `crash-every-scorer`, `stutter-dispatcher`, `stutter-machine` | an incident [closed 2 s late](bugs/late-suspects-put-off-closing.md) |
| 104, f3e37bc | two; mixed | `freeze-then-crash-machine`, `long-freeze-machine`, `crash-two-replicas`, `crash-supervisor`, `rolling-restart`, `crash-every-dispatcher` | After the long freeze: an incident [as a small spoof ended](bugs/spoof-end-opens-incident.md), a verdict too many from a feed 0.4 s late, and `partial` for 29 s. |
| 105, df3bbf7 | one | `crash-writing-archiver`, `empty-archive`, `old-replica`, `empty-replica`, `crash-every-ingest`, `crash-every-gateway` | nothing |
| 106, b7784b4 | two | `remove-machine` | [lasting `partial`](bugs/removal-slows-slices.md), and [waits of 5.5 s](bugs/removal-restarts-gateways.md) |
| 106, b46641a | two | the same, after the first was fixed | the waits of 5.5 s |
| 107, 5fda239 | one | `upgrade-machines` | "on time": verdicts were late until 26 s after the new start, on busy cores |
| 108, bd6298f | two | `freeze-everything`, `crash-everything`, `crash-two-machines`, `crash-machine`, `freeze-ingest-machine`, `crash-every-archiver` | A verdict too many in 433,403: 16 s after two machines had started again, the second of two equal sendings was split between its hearers. |
| 109, c86530b | one | `remove-dead-machine` | nothing |
| 110, f8d594c | one | `flipped-replica`, `truncated-replica`, `stutter-scorer`, `stutter-ingest`, `bounce-machine`, `crash-while-spreading` | nothing |
| 111, c86530b | one | `add-machine` | waits of up to 8.7 s, as its `reshard` began |

No run lost a reception that was owed, or had a false clean, a gap in `seq`, or an alert lost or repeated. The planted bug "resuming forgets lost aircraft" is still caught by the [new check of `lost`](bugs/lost-check-ignores-late-messages.md).

A spreadsheet's row of totals was also tried, under 60 receivers. Sums and empty cells are refused by row. Counts or means that could be a position make a receiver that hears nothing:
no verdict of 18,463 changed, and 41 resolutions moved by at most 0.04 km. An id is any text, so that was left as it is.

## The detection scripts on other seeds

The 28 scripts with which independent tests had shown detection bugs on 4e097ac ran on ab4bf47, each with seeds 4101 to 4105. Of 140 runs, 137 held.
The other three had the [one frame after a jump of a CPR zone](bugs/one-cpr-zone-shift.md) whose bytes are those of the honest aircraft.

## An independent check of 713cac0

`tests/finds/record/load.py --machines`, with old and empty disks added. The six cores were shared with other clusters, and at times full.

| seed | receivers; connections | faults | messages; receptions | broken |
| --- | --- | --- | --- | --- |
| 66101 | 60; two | a machine cut, one killed, one paused | 72,602; 338,333 | Nothing. The longest wait was 3.8 s. |
| 66102 | 60; one | a machine cut, then restarted on an old disk; another paused, then emptied | 72,782; 349,723 | One verdict short, in the cut: one counter showed equal bytes twice, 0.9 s apart. Not traced, but like [stalled laps](bugs/stalled-laps-unjudged.md). |
| 66103 | 2,800; one | a machine cut, another emptied; overloaded, and `delayed` from its eleventh second | 3.2 million; 18.6 million | Too many verdicts for 119 repeated frames, 233 messages with two `seq`s, 269 verdicts that mixed sendings, 1 against both orders, and waits of up to 14 s. Not traced. |
| 66103 again | 2,800; one | the same, with processor time to spare | 18.7 million receptions | Two late verdicts too many and one misordered, all as the cut began, and one needless `delayed`. Not traced. |
| 66104 | 3,200; two | a machine paused, and an old disk; overloaded, with feeders 3.5 s behind | | 4 receptions exported twice, 609 messages with two `seq`s, 41 misordered, 111 wrong `after_seq`, 2,269 verdicts that mixed sendings, 1 missing `lost`, and waits of up to 9.8 s. Not traced. |

No run lost a reception that was owed, or had a false clean, a gap in `seq`, or an alert lost or repeated.

For 69a08ef, ten receivers heard aircraft with false claims 150 or 600 km out, among 30 honest ones. Each cell counts those with an incident.

| false claims | 66201, no fault | 66201, feeds stalled for 16 s and back 0.4 s apart | 66202, both ingest nodes paused |
| --- | --- | --- | --- |
| one bad fix, of 16 | 0 | 0 | 4 |
| two, 3 or 7 s apart, of 32 | 1, among spoofed neighbours | 0 | 12 |
| a spoof of 3 s, of 16 | 16 | 10 | 14 |
| of 10 s, of 16 | 16 | 15 | 16 |
| a bad fix, then a spoof of 4 s, of 16 | 16 | 13 | 16 |
| 1 s on and 2 s off, four times, of 16 | 14 | 15 | 6 |

So that fix held in the stall. The missed spoofs were not traced, or run on an earlier commit. With ingest paused, they included all eight flickering ones of 150 km. Two bugs were new: [one far bad fix convicts](bugs/far-bad-fix-convicts.md) after a pause
(seed 66203 has no spoofs), and a few verdicts [name a distant place](bugs/jump-decodes-far-away.md).

## The scripts for the bugs of 4e097ac

All 119 ran once, on 5fa49f3 or 713cac0, and 117 held. The two about retention stop too early for their own set-up; longer copies held on 56a4659.
The 28 about detection held again on the source of cd0168a. The test of [spoofs in spools](bugs/spoof-in-spools-unseen.md) held in this pass, but had failed seven times before f347c58.
The first 54 controls were run on 4c47b90, and held.

## Engine 2's last figures

These were measured on engine 2, shortly before commit 4e097ac, with 38 looser checks.

### At peak, on separate machines

4,000 receivers, 18,000 aircraft and 40 operators, for 30 minutes and 18 faults (`python -m tests.faults load`).
The three AMD EPYC virtual machines had 4 cores each, of which their network's tunnel took up to one. With no fault they were
44 to 53% busy with one connection, and 56 to 62% with two. Each cluster kept 25 of the 38 promises.

Counts in brackets leave out the four faults of several machines.

| | one connection | two |
| --- | --- | --- |
| receptions sent; lost that were owed | 369 million; 0 | 380 million; 0 |
| receptions exported twice | 6 (1) | 2,461 (394) |
| messages | 59 million | 60 million |
| short of a verdict | 203 (114) | 70 (5) |
| with one too many | 318 (16) | 426 (42) |
| against both orders | 1,361 (0) | 115 (6) |
| with a wrong `after_seq` | 283 (86) | 161 (6) |
| out of true order | 6,888 (58) | 455 (187) |
| late verdicts: with no fault; in all; those that are `insufficient_coverage` | 0.010%; 2.0%; 97% | 0.017%; 1.5%; 98% |
| false cleans; false incidents; alerts lost or repeated | 0; 0; 0 | 0; 0; 0 |
| verdicts replayed; that `replay` found different | 489; 0 | 498; 0 |

Each cell below has the p99 and the longest wait, in seconds, of messages that a healthy ingest node heard. Then comes when the last
verdict of any message came that had waited over 5 s, counted from the repair.

| fault | one connection | two |
| --- | --- | --- |
| none | 2.2; 3.7 | 2.1; 3.4 |
| a machine cut from its peers for 20 s, or unable to send to them | 2.3; 4.3; 2 | 2.9; 5.8; 4 |
| cut from everyone | 3.7; 6.4; 42 | 3.7; 6.3; 0 |
| frozen for 15 s | 3.6; 6.2; 19 | 4.1; 6.9; 8 |
| frozen for 60 s | 2.7; 6.1; 63 | 3.6; 7.0; 0 |
| power loss with no reset sent, or with an empty disk afterwards | 3.6; 6.3; 0 | 4.0; 7.0; 16 |
| a disk held to 50 operations a second | 2.2; 4.5 | 2.2; 3.6 |
| a clock stepped by 5 minutes | 2.1; 3.0 | 2.3; 5.1; 25 |
| power loss, with an old disk afterwards | 3.9; 6.5; 0 | 8.5; 78; 91 |
| a third of its processor | 2.3; 5.3; 0 | 14; 32; 55 |
| held to 50 Mbit/s | 29; 36; 19 | 18; 25; 11 |
| one full disk | 2.1; 4.0 | 5.2; 8.1; 17 |
| unable to hear its peers | 2.3; 4.2; 2 | 11; 14; 27 |
| no majority, last late verdict only: all apart; power loss on all; two full disks | 16; 16; 31 | 20; 16; 67 |
| one frozen, and power loss on another | 22; 23; 75 | 29; 33; 318 |

With two connections these machines were short of processor time. The old disk and the slow processor came before the cluster had recovered
from the long freeze, and the last fault before it had from the full disks.

### On one machine

`python -m tests.faults local`, with 300 receivers and 800 aircraft, eight clusters at a time on 24 cores of an AMD EPYC.
None of these runs had a false clean, a gap, or an alert lost or repeated.

| | one connection | two |
| --- | --- | --- |
| clusters; those that kept every promise | 17; 7 | 27; 15 |
| faults | 87 | 87 |
| receptions lost that were owed | 0 | 4,920, never sent, as a restart on an overloaded host took 25 s |
| receptions exported twice | 0 | 29 |
| messages | 7.5 million | 8.5 million |
| with no verdict, all of them repeats; with one too many | 71; 3 | 1; 1 |
| against both orders; with a wrong `after_seq`; out of true order | 0; 0; 15 | 0; 0; 21 |
| late verdicts; those that are `insufficient_coverage` | 0.51%; 90% | 0.11%; 96% |
| false incidents | 2 | 0 |
| a machine crashed: p99 and longest wait | 1.9 and 3.0 s | 1.9 and 3.2 s |
| a machine frozen for 15 s: the same, for what another node heard | 3.2 and 5.2 s | 3.3 and 5.3 s |
| a machine cut from everyone, or losing power with no reset | 2.2 and 3.8 s | 2.3 and 4.8 s |
| a machine at a third of its speed | 1.9 and 2.6 s | 1.9 and 2.5 s |

`python -m tests.faults bugs` caught all 41 bugs that were then planted.

## An independent check of 4215cf8f

Someone who wrote none of the code ran six machines in three data centres, on four cores that they filled by about 40%, with 300 receivers and 400 aircraft. The rig was changed in three ways, which were not kept:

- Its steady listeners were `skywatch.client`.
- Its feeders were *uneven*. A fifth had one connection, a fifth left a different tenth of their writes out of each of two, and a fifth had a second that was 0.3 to 1.4 s slower.
  A reception was owed unless each node that it was written to crashed within a second. The usual rig writes the same bytes to both at the same moment, which hid both bugs below.
- `replay` was also asked for every alert's verdict, 100 late verdicts and 100 revisions.

| seed | feeders | faults, in turn |
| --- | --- | --- |
| 77301 | uneven | One ingest node frozen, a second killed and emptied as it thaws, and the first killed 3 s later. A data centre that cannot send loses its ingest node. Nine short freezes of ingest nodes. A cut of 20 s, and 6 s later another data centre loses its disks. The standby starved, and then the writer killed. Seven short cuts, each one way or both. |
| 77302 | one connection, 80% to dc1 | dc1 cut off for 65 s. It cannot send for 55 s, and the writer and the learner are killed as it catches up, the latter during its look. Spoofs last 25 s. |
| 77303 | uneven | One ingest node stopped while another is frozen, and then killed. Both scorers at 1.2% for 35 s, and the writer killed. An ingest node gets back its disk from the middle of a cut. All apart, and two ingest nodes killed. A data centre freezes, and loses power 1.2 s after its thaw. |

| | 77301 | 77302 | 77303 |
| --- | --- | --- | --- |
| receptions; messages | 1,951,212; 229,856 | 1,518,165; 192,312 | 1,647,578; 197,053 |
| owed and lost; exported twice | 2; 0 | 0; 0 | 5; 2 |
| not recorded, and excused as sent to nobody or only to nodes that died | 2,189 | 0 | 50,381 |
| frames with a verdict too few; too many | 0; 9 | 1; 1 | 0; 14 |
| against both orders; out of true order; wrong `after_seq` | 22; 43; 1 | 0; 1; 0 | 0; 41; 0 |
| incidents; verdicts replayed | 144; 863 | 115; 675 | 123; 786 |
| promises held | 34 of 38 | 36 of 40 | 35 of 38 |

No run had a false clean, a false incident, a gap, a replay that differed, or an alert lost or repeated. Nothing written to two nodes was lost, unless both were killed at once.

- Each of the seven losses went to one node only, 1.00 to 1.06 s before it failed: [waiting-copy-lost](bugs/waiting-copy-lost.md).
- With uneven feeders, each message that was against both orders, judged too often or exported twice had a hearer with a slower path: [slower-path-misorders](bugs/slower-path-misorders.md).
- In 77302 one receiver heard a frozen frame 28 times, 18 of them in a backlog, and it got 27 verdicts. That looks like [stalled-laps-unjudged](bugs/stalled-laps-unjudged.md), but was not traced. Nor was that run's spare verdict.
- Fourteen spoofs lay wholly inside its cuts, and had 20 messages that three receivers heard. All were alerted. Second looks opened 12 incidents, and all of those replayed.
- That run also broke "a lost data centre delays few", which assumes two connections, and "lost follows a backlog". There 13 old verdicts had no `lost`, but each stood for at most 0.42 s.
- Eight rows of 77303 seemed never to have been sent. Their receiver was going down, and the changed rig did not note what only its slower connection wrote.

Two short runs with uneven feeders followed later changes, each with two of the faults that kill ingest nodes. Neither lost a reception that was owed, or had a silence, a false clean or a false incident.
On 1d5abc70 (seed 77304, 597,314 receptions), nine messages were against both orders and two had a spare verdict. On 814d1948, which shortens the wait for receipts (seed 77305, 495,817),
one had a spare verdict, 16 rows seemed never to have been sent, and a crash cost at most 0.64 s.

Nothing showed whether a starved standby rested. The cluster had one shard, and its power losses dropped no unsynced writes. The rig checks no track, and allows a `resolution_km` of 100 where the interface says 50.

## An independent check of c0764216

Someone who wrote none of the code ran eight clusters, three at a time on six or eight cores each, over TLS between network namespaces. Each had a world of its own, with 300 `--uneven` receivers and 800 aircraft.
Four of five steady listeners were `skywatch.client`. `replay` was also asked for every verdict that opened an incident. The added faults and 23 added queries were not kept.

| seed | cluster | faults, in turn | promises held |
| --- | --- | --- | --- |
| 55201 | six machines, three data centres | The writer's machine stopped. A new authority and `credentials rotate`. Each gateway killed. `dc2-is-cut-off`, `dc1-loses-disks`. | 38 of 41 |
| 55204 | the same | `choke-feed-port`. The writer's machine stopped with its standby frozen. `dc3-loses-power`. | 37 of 38 |
| 55202 | three machines | `choke-feed-port`, `cut-feeders`. Silent power loss, and empty disks. A rotation as above. The writer's machine stopped as its standby is killed. | 32 of 36 |
| 55205 | the same | Ingest frozen for 25 s, and the writer stopped as the backlog comes. `unplug-machine`, `crash-ingest`. | 34 of 35 |
| 55207 | the same | `choke-feed-port` twice, `cut-feeders` | 30 of 34 |
| 55208 | the same | Scorers at a seventh of their processor time for 36 s, and then the writer killed. The writer's machine stopped. | 33 of 33 |
| 55203 | the same, three shards | The calibrator killed, and later frozen. A writer stopped: alone, as its standby is killed, and with it frozen. Scorers at a quarter, and two writers killed. | 34 of 34 |
| 55209 | the same, three shards | Scorers at a sixth, and a writer killed. The calibrator killed, and later frozen. | 32 of 32 |

In all there were 15.3 million receptions, 2.3 million messages, 1,550 incidents and 132,218 track points. Four of the rig's 44 promises broke, and one of the interface's:

| promise | what broke it | cause |
| --- | --- | --- |
| recorded once | Two receptions, with counters, were exported twice (55201). | Each was of bytes that were sent twice, 0.5 s apart, and only the cut-off data centre heard the first sending. A live verdict named one connection's copy of the second. The backlog's late verdict named the other's, and both ids were exported. |
| | 99 were lost, all of one receiver with two connections (55202). | Its first was still 20 s behind, 40 s after the choke had ended, when its second was cut. The feeder then dropped them. |
| | 23 were lost (55202, 55205, 55207). | Each went to one connection only, whose buffer filled within 7 s after a repair, and which the feeder gave up. The rig excuses that only before the repair. |
| one failure delays nothing; delay is shown | 82; 91 deliveries, up to 26 s after their messages | Three are of the two late verdicts above. In 55202 the long waits were for that one receiver's slow connection. Those of 55207 also followed a choke, and were not traced. |
| on time | `partial` outlasted two chokes of four by 24 and 28 s. One verdict took 6.3 s, 23 s after another. | In 55207, `ss` showed bytes waiting in feeders' own kernels, with resends up to 22 s apart, and three still queued 45 s after the repair. The node had little unread. The feeders used BBR. |
| A track point goes to its incident's operators. | 419 deliveries were missed, in the seven runs that changed a writer. | This fits the last limit in [tracks.md](../docs/tracks.md#limits). An orderly stop and a hand-back do it too. No operator missed a point in its own region. |

The rig excused another 18,448 receptions that were not recorded. Of its other promises, 37 held wherever they were tried. So there was no false clean, false incident, silence, spare verdict or gap in `seq`,
no alert was lost or repeated, and all 4,058 replays agreed. Twelve messages were out of true order, which is within the allowance.

| added check | result |
| --- | --- |
| Every `clean`, and nothing else, has a `basis`. None is further out than its `resolution_km`. | Held |
| No aircraft that was never spoofed is `suspect`. | Held |
| `confidence` comes with every incident, is the same for all clients, never falls, and is raised only by an `updated` that reaches them. | Held |
| A point is issued within 5 s, comes once and in order, follows no `closed`, and is in `export tracks`. | Held |
| Its radius holds the truth 95% of the time. | At least 99.4% in each run. Only 1,454 of 6,041 `no_fix` points had a truth to compare. |
| `time` is within 2.5 s of the sending, which is not promised. | 67 were 2.5 s late, heard only by a slower path that was that slow. One late verdict was 11 s late, as its only copy was. |

A stop of the writer or its machine kept verdicts within 2.7 s. With the standby killed or frozen too, they took up to 9.1 s, under `delayed`. Neither rotation showed `delayed` or `partial`,
and the Python client changed gateway afterwards with no restart.

A trial of the scripts on 11cb4ca2 (seed 55100, the small world) had three machines on one shared core. It broke "on time", "archive keeps up", and these two:

- "No false incident": an unconfirmed one opened 13 s after [an unseen freeze ended](bugs/spoof-end-opens-incident.md).
- "Status is true": after a rotation, a restarted storage node waited 108 s at its gate for two peers that were running. It was not traced. The same faults in 55202 were ready in 18 s.

Seed 55206 was lost to a mistake in the added schedule, and 55208 replaced it.

**Not tried:** "no majority, no pretence", "old alerts come at once" and "cut-off nodes send feeders on"; floods, so "bounded memory" saw only rotations; peak load, worlds with no clocks, old or damaged disks, and power loss that drops unsynced writes;
a change of engine, and so a stopping writer's stay for one. Starved standbys were up to 53 ticks behind, but nothing outside shows whether one was resting when it took over.

## A spoof that only newly enrolled receivers heard

One such spoof had no alert in an independent check, whose record is gone. We staged it three times. A data centre was cut off for 55 s, and six receivers were enrolled meanwhile and fed only it.
They alone heard four spoofs: two jumps of 30 km, one of 600 km and a freeze, most of 12 to 20 s. Six known receivers beside them heard four more.

| the new receivers | alerted, of their 4; of the others' 4 | the last alert, after the repair |
| --- | --- | --- |
| stayed | 4; 4 | 8 s |
| hung up before the repair | 4; 4 | 10 s |
| the same, and their machine was killed | 4; 4 | 10 s |

So it did not repeat. Most of their alerts came 6 to 8 s after the backlog's first, as a second look's do, so [its limits](second-look.md#what-a-look-misses) apply.
What they sent has the time at which a majority named them as its `server_time`, and the wait is in `lag_s`.
