# Alerts through the loss of a data centre

**Problem.** In the whole `world`, a third of the alerts of a cut's first 5 s took 5 to 6 s, though their verdicts were on time. We took it for the dispatcher's takeover.

`python -m benchmarks.failover` stages faults on six or nine machines in network namespaces, 20, 40 and 80 ms apart, with three shards and 500 aircraft.
The stages below were timed with wrappers that are not in the product. It had five cores of a busy host, and each figure is from one run unless it says otherwise.

## A takeover, stage by stage

| stage | round trips | measured, s | now |
| --- | --- | --- | --- |
| Two silent beats once the probes have lost a data centre, or else five | | 0.66 to 1.04 | the same |
| JetStream's election | none, since both lanes are led away from the writer | 0 | the same |
| Proving that both lanes are led, and fencing them | 4 | 0.35 at 80 ms | the same |
| Reading up to 256 steps, once for alerts and once for webhooks | local | 0.11 to 0.38 of a core each, with 1,000 open incidents | 0.03, to copy the state |
| Asking the shards | 1 | 0.08, or up to 0.6 more if a shard's writer is new too | at most 0.12 after the new writer begins |
| The watcher's chance to name an event | | up to 0.2 | the same |
| Saving the step | 1 or 2 | 0.10; in a wide attack 0.37 to 0.47, for 190 to 430 KB | 0.23 to 0.27 in that attack, with a tenth of the bytes |
| A client leaves a cut-off gateway for another | | 1.05 to 1.17 after the cut, beside the above | the same |

With a small state the old dispatcher saved its first step 1.1 s after the cut, as soon as a scorer took over. So the takeover could not explain 2.7 s.

## The wait that we had not looked for

In one run of a wide attack the dispatcher survived and saved every step within 0.7 s, and yet one client got nothing for 3.4 s.

The alert log's lane in use was led in the lost data centre, as it often is, since a writer uses the nearer leader. A follower shows an entry only once it hears that it is committed, and that word comes after the writer's acknowledgement.
So the last step before the cut could be on a majority of disks and readable on none, until the lane had a new leader. The writer went on in the other lane, and every later step waited behind that one.
It takes a step in the last round trip before the cut. A small cluster seldom has one, and the whole `world` saves several a second. That fits the 785 alerts that came together after 2.7 s in one of its runs, but we did not trace that run.

Verdicts are spared because gateways and scorers read them from their writers' memory.

| option | verdict |
| --- | --- |
| A writer that changes lanes first repeats its last record there | Not built. It adds a commit to the failover of every log, and only this one has readers that cannot wait. |
| Gateways ask the dispatcher, as they ask the shards | Not built. It needs a server, probes and a way back to the log. |
| The dispatcher sends each step over the bus once it is committed | Chosen. The log is still followed, and whichever brings a step first is used. In simulation a gateway was under 1 s behind, where it had been stuck for the whole 3 s watched. |

Each gateway now receives a step twice. Squeezing more than pays for that: 515 steps with 1,000 spoofed aircraft went from 12.1 MB to 1.9, and the largest took 3 ms to squeeze.

## The standby

It follows the alert log as a gateway does, and copies that state when it takes over. It never loads a checkpoint again, so a test compares the two at every step.

We did not make it read the shards ahead too. That would save one round trip, for a third stream of excerpts, and alerts would still have to wait for the watcher.
Nor did we drop the proof that both lanes are led, which costs 0.17 s. Without it, a standby that wrongly thinks the writer dead can fence one lane and wait for the other, leaving no writer at all.

## In the whole `world`

At 79cdbe5f, with the standby but before steps were sent directly, the dispatcher's data centre was cut off. Its standby took over in the same tenth of a second as the scorers' did, and 92.4% of the 1,026 attacks of the first 5 s were alerted in 5 s.
The same run alerted 91.3% of all its attacks in 5 s. An earlier one, whose dispatcher survived the cut, had 93.7% in the first 5 s. Seeds and hosts differ, so we cannot say what made the 65%.
A third run, with everything here, had 83%. Its dispatcher took over in 1.0 s, but a storing host was slow, and [two shards waited for elections](slow-machines.md#wrong-guesses).

## What is left

- A lost data centre holds an alert for up to 1.4 to 1.7 s after its tick (two cuts of the middle one, each with the dispatcher). Half of that is noticing the loss.
- If a lane's leader dies with the writer, the takeover waits for an election, and comes after 2.6 to 3.7 s. That takes two machines. A [slow machine](slow-machines.md) beside a lost data centre also makes a takeover late.
- The wide attack was too much for five cores, so only one pair of runs finished, and it shows no gain overall.

tests/live/delivery/test_takeover.py gates the takeover's time in simulation.
