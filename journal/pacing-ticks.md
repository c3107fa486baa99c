# When a shard ticks, and when it stops waiting

A shard may judge up to a moment only once every ingest node's log has reached it. One stalled log must not stop the
shard, and passing a log over has a price: a message heard only through it may come after a later one was judged, and
then takes no `seq`. So the rule has to be quick in a stall and must never fire otherwise.

Three rules were worked through on paper and dropped, each for a case that it gets wrong:

| rule | the case that breaks it |
| --- | --- |
| a log is stalled when it is 1 s behind the clock | After an outage every log is far behind, so none is waited for. |
| when it is 1 s behind the furthest log | In a backlog one reader runs ahead of another by chance. |
| when it has been silent for 1 s | A log on a slow disk trickles, is never silent, and delays everyone without limit. |

The rule in use is a debt. A log owes the time that the shard spent waiting for it while another log was ready, and
pays it off with the input that it delivers. At 1 s of debt it is passed over until it catches up by itself. A steady
0.7 s of lateness owes 0.7 s for ever, and is waited for. A backlog read at any speed above real time owes nothing. A
trickle is passed over after about a second of lag. Waiting is counted in steps of at most 0.2 s, so a scorer that wakes
from a freeze blames nobody for its own absence. A node that says it is [still recording](stalled-ingest.md#a-thaw) may owe 8 s.

Two faults turned up in the first version:

- Catching up in strides of exactly 1 s put the watermark between two entries. The tick's record then said that every
  log was being passed over, which operators would have seen as `delayed`. The simulated outage found it. A tick now
  always ends where an entry does.
- If the only live log died while another was returning from a stall, the returning log's queue filled with old
  entries. Nothing could advance the watermark, so nothing took them. A full queue of late entries now causes a tick
  by itself.

## After an outage

A debt of 1 s is wrong when storage has been away. Each log then waits for its own elections, so they return seconds
apart, and each brings receptions from the moment that the outage began. Waiting 2 s was too short, and so was a quarter
of the outage. Of six runs with the same 11 s outage, the two whose ingest nodes came back 2.8 s and 4.3 s apart left 129
and 122 messages unjudged, and the four that were under 1 s apart left none. The gap belongs to the election, and has
nothing to do with the outage's length.

A long wait for every late shard would punish the commonest fault: a machine dies with a scorer and an ingest node on it,
and the standby waits for a log that is not coming. The two cases differ in the logs that do flow. After an outage one
of their entries spans a hole, and only that earns the wait of 8 s. Nor is a log waited for that was dead well before.

The unit test found a second way to lose them. An entry that was in flight as the outage began lands first, and the wait
used to start then, before any ingest node was back. It now starts when some log flows again.

The wait was at first only for a shard that was over 5 s late. Then two storage nodes bounced, no log could commit for 2.5 s,
and the second ingest node came back 2.3 s after the first: 243 messages had no verdict. As the gap does not depend on the
outage's length, a hole now earns the wait from 2 s of lateness on. A change of lanes leaves a hole of about 1 s, so a dead
machine still costs only the debt.

## Wrong clocks

The first plan was to defend against a stepped clock here. It cannot be done: receptions stamped five minutes ahead are
either held, which is silence, or given to the engine, which is disorder. So the cure is at the source. Every node
reads a steady cluster time, which follows the median of the machines' clocks and never steps. One guard remains in the
pacer: while a log is being passed over, the watermark may not run ahead of the scorer's own clock.

## Which model a backlog is judged by

Using the newest model is wrong when one shard is behind and the rest are not. Its clocks are a minute newer than the
receptions, and a clock that jumped in that minute would be applied, with full confidence, to readings from before the
jump. So each version carries the time of the traffic that it was made from, and a shard adopts it only when its own
watermark has reached that time.

## The rule now: wait for nobody

Everything above about debts, gathering and thaws served one aim: a message that came after a later one had been judged
got no verdict, so a shard had to guess which logs were worth waiting for. With late verdicts a wrong guess costs a `seq`
and not a verdict, so all of it went: seven timers and eight fields for each log, the pulses, `stalled_at` and `rules`.

The rule is by arrival. Each log remembers when it reached each time, and a time is due once all logs have reached it,
0.3 s after half have, or 1.5 s after any has. Three other forms were worked through first:

| form | the case that breaks it |
| --- | --- |
| 0.3 s counted from when the shard began to wait for this tick | A log at half speed makes each tick wait 0.2 s, is never passed over, and the lag grows without limit. |
| only "half have" | Two dead ingest processes of three stop time, though storage is well. |
| the same grace while catching up | Logs are then read at different speeds, so one is passed over by chance, and under the backlog's budget it never catches up. A shard over 2 s behind therefore waits 1.5 s for all. Reading 8 s ahead keeps that from limiting its speed. |

On the virtual clock a frozen ingest node now costs one pause of under 0.6 s, where it cost up to 1.3 s. The tests could
then be made exact: after stalls, takeovers, reshards and random faults, the judged messages must equal the calm run's.
That at once found a loss in the engine, where a frozen aircraft's repeat that came late was taken for a copy.

### The budget covered the wrong thing

The first budget applied to entries far behind the shard. But ingest sends live traffic first, and mixes its backlog into
entries that are not behind at all. On three 4-core machines at peak with two connections, healing a cut put every shard
10 s behind. Entries that are flagged as carrying a backlog now count too, and a shard over 0.9 s late takes them only
every 2 s. A budget in proportion to the tick's length was rejected on paper: a slow tick would earn a larger budget, and
so be followed by a slower one.

### Two lagging logs are a delay

`partial` promises that only messages heard by one node alone are late. After an outage of storage every node has a
backlog, and 23,776 deliveries were up to 22 s late under `partial` alone. A tick now says when two logs are behind.

### Idle shards

Ticks with no input are skipped, and the watermarks of idle logs travel on the bus. That is safe because a wrong watermark,
even from a deposed ingest node, can only make a verdict late. The first version made the two scorers of an idle shard
take the duty from each other every few seconds: the standby saw time pass with no tick, and took the writer for slow. It
now counts only receptions that are waiting.
