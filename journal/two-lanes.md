# Two lanes or one stream, and hurrying elections

## The problem

A JetStream stream stops for 4-9 s when its leader dies, and no setting changes that. Verdicts are
due in 5 s. The design's answer was two streams for each log, led by different machines. We built
that so that a log with one lane is the same code (a ledger is one), and measured both side by side
with `python -m benchmarks.lanes`: six logs of each kind, ten entries of 100 KB a second each, one
server struck for 12 s. Each figure is the worst log's longest pause at a follower, over six trials,
as lowest / median / highest in seconds. Entries are 0.1 s apart anyway. The machine's load was 24
to 84 on 32 cores.

| | one lane | two lanes | one lane, hurried | two lanes, hurried |
| --- | --- | --- | --- | --- |
| kill -9 | 0.25 / 6.1 / 8.2 | 0.13 / 0.26 / 0.42 | 1.6 / 1.8 / 2.0 | 0.36 / 0.41 / 0.45 |
| freeze | 0.38 / 7.2 / 8.1 | 0.37 / 0.40 / 0.47 | 0.47 / 2.5 / 2.6 | 0.40 / 0.45 / 0.50 |
| return from kill | 0.14 / 0.17 / 0.22 | 0.15 / 0.19 / 0.22 | 0.13 / 0.17 / 0.29 | 0.13 / 0.17 / 0.24 |
| return from freeze | 0.17 / 5.2 / 7.1 | 0.36 / 0.41 / **4.6** | 0.97 / 1.2 / 2.0 | 0.37 / 0.68 / 1.2 |

The first two columns are commit beb5554. The lowest one-lane figures are trials in which the victim
led none of those logs. With no fault, the two kinds take the same time (a median of 11.8 ms from
append to follower), because the second lane is idle.

## Two lanes were not enough

We expected the death to be the hard part. The 4.6 s above is the *return*. JetStream's Raft has no
pre-vote, so a server that was frozen or cut off comes back with a higher term in every group. That
deposes the leaders of both lanes at the same moment, and then everybody waits for an election
timer. With real partitions between network namespaces, logs stalled for 5.3 s and 6.6 s after a 40
s cut had healed, which was longer than during it.

| option | why not, or what happened |
| --- | --- |
| Stop a cut-off server before its timers fire, and let it wait at the gate | Not built. A short blip between the last two machines would put both at the gate, which then needs the third. |
| Ask the stream to step down | A stream with no leader does not answer. |
| Ask for votes for a candidate with an empty log | Chosen. |

A replica that refuses a vote because its own log is longer campaigns within 0.8 s, not 4-9. So the
keeper sends such a request when a group has no leader. It relies on a wire format of 32 bytes,
which a test pins; if a release changes it, elections are merely slow again. After that, in 18
partitions of five kinds, the longest pause after healing was 1.9 s, and the longest at any time 2.6
s (one broken link, which keeps deposing leaders). With all three cut off from each other, writes
resumed 1.3 to 7 s after healing.

It took three tries:

- Letting only the first keeper by name act left pauses of up to 3.9 s. Its own server often still
  believed in the deposed leader. Now it is the first that has noticed.
- Replicas that are *all* empty vote for the empty candidate and reset their timers. A new cluster
  of twelve went 61 s without a leader. New groups are now left alone.
- Asking again every 1.2 s would never let a slow disk finish a campaign. That one we reasoned out
  and did not see; the wait now doubles.

Hurrying brings a single stream down to about 2 s, which made us ask whether lanes still earn their
code. They do: a tick passes through a reception log and then a shard log, after waiting up to 2 s
for copies, so two pauses of 2.5 s miss the deadline and two of 0.5 s do not. Ledgers, which are off
that path, have one lane.

## Placement can do harm

The writer moves its lanes' leaders off its own machine. A random soak found a lane with no leader
for over 90 s, and we had caused it. A replica that is still copying records counts as current,
since its Raft log is, but it will not lead. We handed it the lane, the election that followed broke
off its copy, and we handed it the lane again. A leader now moves only to a replica that has
returned the lane's last record, and a lane rests for 8 s between moves.

## Smaller choices

- **Reading one chosen replica.** A direct get goes to a random replica, so a frozen server takes a
  third of them and a damaged one cannot be avoided. Denying that subject on the routes makes each
  server answer from its own replica only. Reads became local, and checking a replica became possible.
- **A bell, not a push.** The stream republishes only headers, and readers fetch. That leaves one
  read path, and a slow reader holds no queue. It costs one round trip: append to follower took 6 ms
  in all on a quiet machine.
- **One kind of mark** serves for fences, for an authoritative `last()` and for trims. A leader that
  has been deposed goes on answering reads for seconds, so only a write proves where a lane ends.
  Carrying the trim's floor in every record lets a reader tell a trim from damage.
- **Parts of 1 MiB.** While twenty entries of 50 MB were written back to back (in 19 s), nine other
  logs' worst wait was 0.14 s. Those nine, at ten entries of 100 KB a second with five followers
  each, cost the servers 1.2 cores in all and 0.5 GB each (one run, load 21).
- **`GOMAXPROCS`** of 32, 4 and 2 gave 0.94, 0.88 and 0.82 cores for three servers at 90 entries a
  second, in one run each. Too little to be worth a setting.

The simulation found no bug in the protocol in 2,500 seeds of each of its three scenarios, though it
catches ten planted ones. Every bug above, and those in [old and damaged
disks](old-and-damaged-disks.md), came from real servers doing something that the fake did not. A
test of repeated failures did show one in our design of standbys: their back-off against duels would
also have grown with each real takeover. It now ends when they hear another writer.

## A race in the test of a start with no leader

That test failed once, in a full run, before its fault was staged. Both servers dialled at once, and each closed the other's routes as duplicates. They would have dialled again after a second.
But the test had seen a route made, and killed one of them half a second later, so no group ever started. It now waits for a route that is still there after that half second. Its checks and limits are unchanged.
