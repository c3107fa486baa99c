# Losing a data centre, and getting it back

**Problem.** The layout was spread over data centres, but nothing had run with distance, loss or a real partition between them.

## The rig

Machines are network namespaces. The kernel had no netem, so each link between data centres is a TUN device whose packets a Python process gives back later.
At peak the busiest of the three took 0.12 cores. It runs at a higher priority, or a busy host would lengthen the wire.

All runs here had two connections, round trips of 20, 40 and 80 ms, 0.1% loss, BBR and faults of 30 s, on five cores of a busy 32-core machine. Each figure is from one run.

## What it found

| finding | cure | measured |
| --- | --- | --- |
| A cut-off data centre sent its plain feeders away. With all three apart they would have had no node. | It sends on only relays. | All apart for 15 s: nothing lost, and verdicts on time 7 s after the repair. |
| Lane leaders were kept off the writer's machine, but could be on its neighbour. The standby then needs an election first. | Off its data centre. | The worst 10 s p99 of one cut went from 5.8 to 2.9 s, but the first run shared its cores with a compiler, so that proves little. |
| Waits and "nearest" assumed one building. | They follow the keepers' probes. | In simulation, at 250 ms, no record goes to both lanes. Not measured apart on a cluster. |
| A slow link was unseen, since the best peer was always next door. | Only peers in other data centres count, and a round trip over 0.25 s is an alarm. | At 1 Mbit/s `status` named the link, and a keeper called its machine slow after 8 s. The worst 10 s p99 was 5.5 s. |
| The preferred scorer took its duty back 14 s after the return. | No duty is handed back between data centres. | That had raised lag from 0.6 to 2.7 s. A stream is `delayed` from 1.75 s. |
| The return deposed the leader of every lane. | Lanes leap; see below. | After a freeze, the most lag went from 2.7 to 1.6 s. After three cuts it was 1.3, 1.6 and 2.0 s. |

Three more changes came from reading the code, and none has been measured by itself. A request ends when its answerer's whole data centre falls silent, or a standby could wait 6 s
for the last slice. A writer that reaches no majority stops beating, since with a one-way cut a takeover had taken 3.0 s; the next two took 1.8 and 2.1 s. And a gateway compares itself only with other data centres'.

Peak ran once, on six machines and before lanes leapt, with all five cores full. A cut of 25 s lost nothing and had a worst 10 s p99 of 4.6 s, but `delayed` showed for most of the 20 s after the return.
[A stall of 3 s](bugs/far-link-stalls.md) is still open.

## The return

JetStream has no pre-vote. A server on its own stands for leader every 4 to 9 s, and its higher term later deposes both lanes of every log at once.
At peak that was 17 elections in under 3 s, and three copies that they interrupted each stalled for 5 s.

| option | verdict |
| --- | --- |
| Hurry the elections more | Not tried. Their own timer is up to 0.8 s, and both lanes would still be down together. |
| Restart a server as soon as it is cut off | Not tried. The gate would then hold it, even where it could have made a majority, and a freeze gives no warning. |
| Stop the cut-off server with a signal | Not tried. It would stay stopped if its keeper died. |
| The others leap to a term that it cannot reach | Chosen. It needs only the vote request that keepers already send, and the lanes of a log take turns. |

All lanes had leapt within about 10 s of each fault, and no status was `delayed` meanwhile. A return now brings 7 or 8 changes of leader in 13 s, about as many as writers ask for.

## Wrong guesses

- 72 feeders seemed to have been sent away by a cut-off node. They were simulated receivers going down.
- An incident seemed to close too soon, twice. The check counted from when a suspect revision was issued, though its message came before all the clean ones.
- A client that has waited a second on a dead gateway is told `delayed` by the next. That is true, so the check allows it.

## At peak, on nine machines

One run of `python -m tests.faults datacenters --seed 8300 dc1-loses-power dc2-freezes dc3-is-cut-off heal-machine`, at c6e4ba19. It shared 28 cores with another such cluster.
Times are in seconds, and the last three columns count from the repair.

| fault | worst 10 s p99 | longest wait | last `delayed` | last `partial` | `status` passes |
| --- | --- | --- | --- | --- | --- |
| none | 2.4 | 3.6 | | | |
| power, for 40 s | 4.9 | 7.3 | 17 | 9 | 24 |
| frozen | 3.7 | 6.7 | 29 | 31 | 27 |
| cut off | 3.6 | 5.2 | 1 | 33 | 30 |
| a machine healed, and taken back | 5.5 | 7.5 | 190 | 222 | 212 |

None of 113.6 million receptions was lost. There was no false incident or false clean, and no alert was lost or repeated. But 10 of the 40 promises broke, five of them timed. The other five, in 19 million messages, none traced:

- 29 receptions broke "recorded once", 27 of them in the freeze. Those that we looked at were a receiver's echo, exported beside its original. As many messages of the freeze had a spare late verdict.
- One message had a spare `seq`, and one run of repeats was a verdict short.
- Five pairs were against both orders, and one `lost` came 0.6 s early.

`delayed` shows now and then long after each fault, [as between far data centres](bugs/far-link-stalls.md), and while replicas move.

## A question for a larger machine

Nine machines at peak, with their load and delay lines, take 6.5 of eight cores with no fault. After a return all eight are full for 50 s, and ticks wait longer for a core than for their commit.
Is `delayed` after a return the product's, or the host's? One idle machine of 16 cores is the least that can tell.

It was mostly the host's. There a freeze and its return never took a gateway past 1.6 s, where on eight cores it had reached 4.2 s. The cluster and its load averaged 8 cores, and took 11 at a return.

## All eighteen at peak

Two clusters ran side by side on an idle machine of 32 cores, at 6bda052d, after the [cure for stalled flows](bursts-on-long-links.md).
One had its disks in memory, to see whether nine machines' sharing of one disk caused the remaining stalls. It was no better.

| seen | cause | cure |
| --- | --- | --- |
| A standby took over, and its next tick came 3.0 s later. All three p99s over 5 s with a one-way cut had this. | It had been the writer once, and was frozen or cut off. On waking it gave every log patience, and was then deposed. As a standby it went on earning more, up to the limit. Its next takeover spent all of that on the dead log. | Following another writer's tick ends all patience. |
| A shard stayed 2.0 to 2.5 s behind for 10 to 15 s. | A shard over 2 s behind waited 1.5 s for every log, even a dead one. With 0.6 s for a far log's entry to arrive, it was then still over 2 s behind. | It waits only for logs that have moved in that time. |
| A starting standby loaded four checkpoints in 22 s, and ticks stalled meanwhile. | It asked for a new one whenever the newest was 5 s old. Between data centres, saving and loading one takes 8 s. | It asks once. This was in before the eighteen. |

Only chained faults show the first, since it needs a scorer that has been deposed. We blamed a read's timeout, which is also 3 s, and then the registry's proof. A small world never showed it.
Timing each step of the writer's loop did.

A machine's healing was watched for its first 108 s, on 16 cores and before these cures. Gateways were at most 2.3 s behind, mostly while its standby loaded those checkpoints. Its return was not run.

**Cured [later](failing-over-far-apart.md).** When lanes leap, 6 to 12 s after a fault, the election can leave a reception log's leaders both on the far side. Each entry then crosses 80 ms twice, takes 1 s, and so grows,
until the writer may move a leader 8 s later. That is most of the `delayed` from 7 to 14 s. Having the old leader win its own leap would avoid it.

**What we lost.** The checker and three exports at once ran that machine out of memory and disk, so only waits, statuses and alerts were checked. The rig now exports two stretches of 100 s at a time.
A third cluster, started to trace a stall, disturbed both runs for 6 s.

## A question for nine machines

One host cannot cut the power, and nine machines at peak, with their load and the check of every promise, do not fit in its memory.
Does each loss keep every promise when the machines are real and have cores of their own, and does `delayed` still follow a repair there? That takes the nine, four for the feeders, and one for the operators.
[The answer](failing-over-far-apart.md) has a page of its own.

## With too few cores

Every promise was checked in one run of four such faults (seed 9150), on eight cores that it filled. In the last fault other work took some of those, from the feeders too.
None of 101 million receptions was lost. There was no false clean or false incident, no alert was lost or repeated, and 267 verdicts replayed. Of 40 promises, 25 held.

| in 17 million messages | the first three faults | the last |
| --- | --- | --- |
| worst p99 of any 10 s; `delayed` after the repair | 4.2 to 6.6 s; 21 to 46 s | 138 s; 240 s |
| receptions exported twice | 0 | 24 |
| messages with a verdict too many; runs of repeats with one too few | 1; 0 | 122; 5 |
| against both orders; with a wrong `after_seq` | 4; 0 | 67; 1,031 |
| `lost` 0.2 s early; a verdict 5.5 s late under no status | 2; 1 | 0; 0 |
