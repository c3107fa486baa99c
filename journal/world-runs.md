# The whole world, with a data centre cut off

## The question for many machines

One 32-core machine is full at 0.4 of `world`, where the load alone takes 11 cores. It also has no distance or loss between its data centres, and can only freeze one.
So it cannot say whether 24 machines carry the whole, 20 to 80 ms apart, while a third of them are cut off for ten minutes and then catch up. That needs the 24 machines that the target names, and a few for the timed clients.

## On one machine

Three data centres with no distance between them, and the load on the same cores. One run each.

| `bench world` | machine | receptions a second | cores; the load's | verdict p99 | wrong |
| --- | --- | --- | --- | --- | --- |
| `--scale 0.05 --fault cut-off --fault-s 30` | four busy cores | 150,000 | 2.0; 1.0 | 2.3 s, and 2.7 in the worst 10 s | none |
| `--scale 0.4 --machines 6`, at 1fa11f6e | 32 idle cores | 1,217,000 | 15.4; 11.4 | 3.4 s, and rising | 5,375 of 234,000 judged twice, and 2 honest aircraft alerted |

In the second, each ingest node had 8,000 connections and took 0.7 cores, and feeders dropped 3% of their frames. The planner counts receivers, not connections.
I guessed that the hubs' radios were simply too busy. But as busy ones on a small cluster dropped 218 of 32 million. A sweep's room for busy feeders was what all the others had left of 16 MiB, which a late
sweep of 8,000 uses up. It no longer counts the others. That run was not repeated, so this is a likely cause and no more.

## On 24 machines

    skywatch bench world --near --set seed=3105 --set quiet_s=60 --fault cut-off --fault-after 80

One run, at 7d3f819a. Each machine gave Skywatch four cores, and four to its feeders and the tunnel. Four more held the timed clients.
Round trips were 20, 40 and 80 ms, with 0.1% loss, CUBIC and packets of up to 60,000 bytes, which flatters a lossy link. The cut began 6 s after its spoofs, and lasted 600 s.

**The hosts were not ours alone.** One machine of the data centre that was cut off lost 50 to 60% of its time to other tenants for much of the run, and one survivor about 40%. Their feeders ran up to 69 s late, and the survivor's
tables of what it sent are missing. The tunnel's two processes stayed under 0.7 cores each, so we did not see it be the limit.

| | 80 s before | cut off | 600 s after |
| --- | --- | --- | --- |
| verdict p99 of each 10 s | 4.0 to 8.6 s | 2.3 to 7.1 s; over 5 in 8 of 60; 4.5 in all | 4.3 s, then 122 s by 140 s on, and no better |
| timed messages with no verdict by the end | none | none of 211,000 | 1,579, nearly all of two shards |
| cores | 51 to 64 | 50 to 62 | 63 to 73 |
| GiB | 75 to 81 | 80 to 104 | up to 238 |
| busiest link, Gbit/s | 1.1 | 1.6 | 3.0 |

`delayed` showed almost throughout. In the cut, 93% of 3,812 attacks were alerted in 5 s, with a median of 3.2 s. That includes the 1,007 that began together, of which 99.7% were, but those alerts came before the cut.
No honest aircraft was alerted, and no verdict or alert was out of order. 11,513 timed messages [got a second, late verdict](bugs/late-second-connection-doubles.md).
Over the whole run scorers took 13.9 cores, gateways 13.3, ingest 13.1, storage 10.7, archivers 5.0, and the rest 5.5.

**So the world outlives the cut, late, and does not get over the repair.** What broke, in order:

1. **A worldwide stream fills its gateway.** Those gateways took 0.6 to 0.95 cores, and the others about 0.35. Several fell behind and ended their streams again and again.
   A late gateway also made a TLS handshake for each question to a rival; it now keeps its connections.
2. **A cut-off ingest node is full in five minutes**, at 80 million receptions. It stopped reading, so its feeders hung up and dialled again. Each fifth connection closed the oldest, whose bytes were kept for the next sweep, with no limit.
   Nodes reached 15 GB and the limit on open files, where the door spun at 0.9 cores. The kernel killed one. A full node now accepts nobody, and its door rests. Tested, but not run again at this size.
3. **The return takes what slack there was.** The eight storage servers were still copying replicas five minutes on, and their machines' standbys stayed minutes behind. So the slow survivor's shard had no standby to go to, and fell 198 s behind.
4. **One late shard stops every backlog.** Their pace follows the slowest shard. Each returned node gave about 5,500 receptions a second, of 100 million. Six survivors grew backlogs of their own.
   At the best pace, those 800 million would take eight minutes. Nearly all are second copies of what was judged on time.

Not tried: recording a returned node's backlog without sending scorers the copies of receivers that another node's uptimes cover; bringing a returned standby up from a checkpoint before any replica is copied;
a gateway of its own for each worldwide stream; and a run on hosts that are ours alone, which would tell how much of the third is the slow survivor's.

## All streams at once

    skywatch bench world --near --set seed=3106 --set duration_s=150 --fault reconnect --fault-after 40

The same machines and commit, started afresh. This time the feeders kept up, with 3,043,000 receptions among 18.4 million frames a second, and no message was judged twice.

In the 30 s before the streams left, p99 was 2.5 to 2.8 s, on 46 to 54 cores and 65 to 71 GiB, with at most 0.6 Gbit/s on any link. `partial` showed throughout, and `delayed` mostly.

The streams were away for 10 s. Of 2,000, 866 were current within 10 s of coming back, 1,208 within 30, and 1,526 within 60. 140 never were, though the load stopped at 60 s and they listened for 25 more.
A fifth of the timed verdicts still took over 5 s at the end, with a p99 of 20 s, and five had not come. The scorers' traces blame none of their own stages, so the time went in gateways or clients. The busiest gateways took 0.8 cores.
Ten of the 24 had a worldwide stream, which is the likely cause: one that is behind needs every tick of every shard, beside the live ones. At a twentieth of the size, on one machine, all 100 streams were current in 2.8 s.

## The question for a second visit

Second copies are now dropped at ingest, [streams are cheaper](worldwide-streams.md), and a returning data centre's archive refill is rationed. Each was measured at a third of the size or less.
Whether the whole now catches up, and what crosses the links then, again needs the 24 machines. Six more hold the timed clients, and let us leave out the hosts that other tenants slow most.

## The second visit

    skywatch bench world --near --set seed=3201 --set quiet_s=50 --set duration_s=160 --fault reconnect --fault-after 50
    skywatch bench world --near --set seed=3202 --set quiet_s=60 --fault cut-off --fault-after 60
    skywatch bench world --near --set seed=3203 --set quiet_s=50 --set duration_s=450 --fault reconnect --fault-after 30

One run each, in 192 core-hours, with links as before. The first two were b548d205 with 12 shards, and the table has their figures. The cut began 0.7 s before its spoofs.
The third had 24 shards, the two changes below, and a cut of 160 s that began 51 s after the streams came back.

| | measured |
| --- | --- |
| with no fault, for a minute of each run | 35 to 39 cores, and 53 to 60 GiB. The p99 of each 10 s was 1.7 to 2.6 s, and the longest wait 3.6 s. |
| by role, with the streams' return | ingest 10.3 cores, scorers 7.8, storage 7.3, gateways 7.1, archivers 4.2, and the rest 3.3. The learner took 0.95, and no other process over 0.6 on average. |
| a data centre cut off for ten minutes | 35 to 45 cores. p99 2.6 s, and 4.2 in the worst 10 s. 96% of attacks were alerted in 5 s, with a median of 3.0 s. |
| after its repair | p99 was 6 to 15 s for 110 s, and then under 5. Up to 63 cores and 97 GiB. Its backlogs were recorded in 440 s, but one of the two slowed machines still had one after ten minutes, and `delayed` still showed. |
| the busiest link | 0.5 to 1.1 Gbit/s with no fault, and up to 1.6 in the cut. After the repair it was over 2 for 70 s, and reached 8.7. |
| all streams reconnecting after 10 s away | 96% were current in 30 s, and all in 40 s |
| wrong | Of 473,000 timed messages in the cut's run, 795 got a second, late verdict. All but two of those were over ten minutes late. None was missing, and no honest aircraft was alerted. |

The third run had the default of 24 shards, which cost scorers 2.4 cores more, and today's way of opening alert streams. There 1,999 streams were current in 30 s, and a worldwide one took 51 s.

The tunnel stayed at or under 0.7 cores, and was not the limit. Hosts were: from the cut's sixth minute, two survivors lost 25 to 45% of their time. Choosing the best 24 of 30 at the start did not foresee that.

**Twelve shards are cheaper.** With no fault, scorers took 7.5 cores against 9.9, and gateways 6.3 against 7.3. But as the streams came back, writers reached 0.7 cores, and at least four of the twelve handed over.
With one run of each, the default stays one shard a machine.

**The slow streams were alert streams.** We had blamed worldwide ones, but on the five gateways that we looked at, every verdict stream was current in 18 s. An alert stream with no id reads its
operator's acknowledgement. A sure read writes a fence, and hundreds competed for one ledger, 80 ms away. Calls that queue now share one read. That took the p99 from 37.5 to 10.2 s.

### What crosses the links

Gbit/s, by the role that dialled. Storage's routes carry Raft and the bus.

| | storage | archivers | gateways | scorers |
| --- | --- | --- | --- | --- |
| the first run, on all six links | 0.98 | 0.72 | 0.65 | 0.44 |
| into the returned data centre, 20 to 30 s after the repair | 4.8 | 2.3 | 4.6 | 0.4 |
| the same, 80 to 90 s after | 0.7 | 1.3 | 0.6 | 0.2 |

I had guessed that the archive's refill was the largest, and rationed it to 1.2 Gbit/s. It was third, and was done in 150 s. New segments come on top of that ration.
JetStream's copy has no limit on its rate. The peak is higher than the first visit's, probably because late shards no longer hold that copy back.

**Gateways were the surprise.** With `--near`, a cut-off gateway's streams know no other address, and so are ten minutes behind at the repair. Each of the eight gateways then read every shard's whole log, from far replicas.
Together they read 1.1 GB/s, of logs that grow by 10 MB/s, while their streams hardly moved. Each page of a backlog starts a new read, which seeks by downloading entries, and drops what it has fetched ahead. Ten minutes on they still read 200 MB/s.
Clients with a second address would have moved, and owed nothing.

The third run kept those reads open from page to page, and rationed far bytes to 16 MB/s for a backlog of over 128 ticks. Gateways read 300 to 400 MB/s, and nearly stopped crossing after 20 s.
But for those 20 s they still took 4.3 to 4.9 Gbit/s, so the ration did not hold, and we did not find why. That cut was also shorter, so the two runs prove little. The change is not in the product.

### Still wrong

- **Spare verdicts.** 793 came from the returned backlogs, over ten minutes after their messages, which is as long as the engine remembers. Two more were of messages sent 30 and 37 s after the repair, and came about four minutes late. We did not keep their receptions.
- **An ingest node needs half a core, and has one thread.** On the two starved hosts it fell behind. One still held 37 million receptions at the end, which kept `delayed` and `partial` on.
- **`delayed` has little room.** Lag is 1.1 to 1.7 s with no fault, against a limit of 1.75.
- **The learner is never idle.** A second look began 15 s after a cold start, and the learner held about a core in all three runs.
- **Archivers read too much:** twice the reception logs, and four times the shards'. The likely cause is the planner, whose every `get` seeks by downloading entries. That stays inside a data centre.
- **Ingest is the largest cost.** `Intake._pick` is 30% of it, and reading sockets 20%. Compressing excerpts is 13% of the scorers'.

## The question for a third visit

Since the second, clusters of this size [record second copies again](bugs/long-entries-keep-twins.md). That begins at 200 pairs of ingest node and shard, which one machine cannot carry.
What does it cost the whole, and does the whole still outlive the cut and catch up? One run on the same 24 machines answers that, with four small ones for the timed clients.

## The third visit

    skywatch bench world --near --set seed=48109 --set quiet_s=60 --fault cut-off --fault-after 60

One run at c794dec1 with 12 shards, in about 110 core-hours. Links were as before, but with BBR. The cut began within 0.3 s of its spoofs, and also parted that data centre from the timed clients.
Each of 24 machines gave it four cores, in three data centres 20, 40 and 80 ms apart with 0.1% loss, TLS and BBR.
Their tunnel's processor time is not counted.

| | the minute before | cut off for ten minutes | the ten minutes after |
| --- | --- | --- | --- |
| cores | 44 to 47 | 42 to 50 | 51 to 64 |
| memory, GiB | 59 to 65 | 66 to 76 | up to 103 |
| verdict p99 of each 10 s | 2.1 to 4.6 s | 2.0 to 10.7 s; over 5 in 9 of 60 | 2.7 to 9.6 s; over 5 in 7 of 60 |
| the busiest link, Gbit/s | 0.8 | 1.5 | 7.5, and over 2 for a minute |

- In the cut, 95% of attacks were alerted in 5 s, with a median of 3.0 s. Its late 90 s came as other tenants took over a third of two machines' time.
- At the end the archive was 550 s behind, and `delayed` and `partial` still came and went.
- None of 461,000 timed messages lacked a verdict, and no honest aircraft was alerted. But 2,270 got a second, late verdict. Eight of those came in under ten minutes, which [is wrong](../docs/ordering.md).
- A cut-off ingest node holds about 2 GB every six minutes. Once that takes half of its free disk it stops reading, so only its feeders' other connections are recorded.

| | the second visit | the third |
| --- | --- | --- |
| cores with no fault | 35 to 39 | 44 to 47 |
| over the cut's whole run: ingest, gateways, scorers, storage | 11.5, 8.8, 8.3, 7.9 | 12.9, 11.6, 9.9, 8.6 |
| in the cut: p99; that of the worst 10 s | 2.6; 4.2 s | 6.5; 10.7 s |
| the worst 10 s after the repair | 15.0 s | 9.6 s |
| honest verdicts clean | 99.2% | 97.8% |
| second verdicts; those under ten minutes late | 795; 2 | 2,270; 8 |

**It is a fifth dearer.** The reception logs took 24 bytes a reception, so second copies were recorded. But the seed, the hosts and much other code differ too, and one run cannot share out the blame. Nor did we trace the fall in clean verdicts.

**The cut's late spell was probably the hosts'.** It lasted from 220 to 310 s into the cut. In just that time two survivors lost 34 and 42% of their time to other tenants, against 4 and 6% before.

**The return no longer makes two late minutes,** but nor does it end. `partial` first cleared 500 s after the repair, and then came and went. After the load, `status` failed only because the archive was 550 s behind.
We did not record whether that was growing. The longest wait of all was 179 s.

**Eight second verdicts are wrong.** All 2,270 were late verdicts of `insufficient_coverage`, with no `seq`. Copies over ten minutes late may get one. But six were of messages sent 7 to 23 s after the repair, and came 290 to 403 s late.
Two were of messages sent 392 s into the cut, and came 512 s late. The second visit had two like the six. The cause is not traced, and no test shows it: we kept the verdicts, but not their receptions.

## The question for a fourth visit

Since the third, only six machines store, and learning is split by region. Neither has met the whole.
Where does the time go now, by phase, role and stage, and how far is each from the hardware's limit? Do six disks and their links carry every reception through a cut?
One machine holds only 0.4 of the load, and has no distance. Skywatch last took up to 64 cores and the load takes about 40, so with a third cut off, the same 24 machines of eight cores are the fewest that do not starve it.
Its answers are in [where the time goes](where-the-time-goes.md).

## The question for a fifth visit

Since the third table, statuses go by place, spells have a process of their own, and the engine holds messages for slow feeds. None of that has met the whole.
What do they cost there, what does each role's time go on at full size, and how much of the table in [where the time goes](where-the-time-goes.md) does each new design of the repair win?
One machine holds only 0.4 of the load and has no distance, so this needs the same 24 machines, and two small ones for the timed clients. We take the hosts as they come, and choose none.

Its answers are [the fourth table](where-the-time-goes.md#the-fourth-table-from-866435e2-to-fa7736ae).
