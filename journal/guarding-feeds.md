# Counters at other rates, floods, and feeds that are not one radio

## Counters at other rates

With every counter in nanoseconds, 18% of messages were clean, against 79% with no clocks at all. Intake
took such a feed for a capture replayed 83 times too fast, so all its copies were backlog. The counters
alone cannot tell the two apart.

The aircraft can. One sends a position every 0.4 to 0.6 s, so a replay at 12 MHz shows steps that short
between one address's messages, and a fast counter never does. The flood limits already kept the last
sighting of each address, so the test costs one subtraction.

Slow counters look like a queue that grows. As before, a counter that has kept time is believed, and
one that slides from the start is not. We considered estimating the rate and using the counter anyway.
Every reader assumes 12 MHz, and the target was only "no worse than none".

`mixed`, 240 s, two other frames a position, no GPS clocks. Verdicts in thousands, one run each:

| counters | version | clean | suspect | false incidents |
| --- | --- | --- | --- | --- |
| none | | 531.7 | 3.5 | 0 |
| 1 MHz | | 532.6 | 3.5 | 0 |
| 20 MHz | | 530.5 | 3.4 | 0 |
| nanoseconds | quiet feeds no longer taken for GPS | 504.1 | 3.4 | |
| | and spans not ended by its "jumps" | 531.0 | 3.6 | 0 |
| 11.8 MHz | floor allowed to creep, counter kept | 458.6 | 34.2 | |
| | dropped once it has slid 0.25 s | 526.9 | 3.6 | 4 |
| 12.288 MHz | the same | 532.5 | 3.4 | 0 |

The unit tests passed before each of those faults was found. Only the whole pipeline showed them.

- **Nanoseconds pass for a Radarcape's stamps**, which run 89 times too fast against 83. One nanosecond
  reading in 14 is not a valid stamp, and a quiet feed went 3 s without one. It is now remembered for 60 s.
- We blamed the remaining 5% on a few wrong lags, and were wrong. In its first seconds a fast counter seems to jump at
  every frame, and each jump ended the listening span. Our guess is that learning then began late.
- **A small error is the dangerous one.** We first let the floor creep up, so that a counter within 4%
  still dated its frames. It did, and the calibrator then fitted all clocks with one common error of 1.7%,
  which it cannot see. That is 3 km at 200 km. `drift.py` drops such a counter, but cannot be quick: a
  feeder's flushes beat against the node's sweeps, and that alone moves the envelope by up to 0.2 s. At 1.7%
  it takes 27 s, and the four false incidents were not traced further. Only many receivers together can show it
  sooner, and the calibrator now does. On a fresh seed, 11.8 MHz, 1 MHz, 20 MHz and nanoseconds then gave no false
  incident, and 85.8 to 86.3% of honest messages clean, against 85.8% with no clocks.
- The test for small errors costs about one honest feed in 200 its clock for half a minute or more, once, in the
  simulator with reads every 0.2 s.
- For the same reason `skywatch feed` now sends every 0.23 s, not every 0.2.

## Merged radios

The old test counted returns to *the* other floor, and forgot them at 0.05 a frame. With six radios
the stream seldom returns to the same one, and an unreduced radio sends 50 frames in a flush. Intake now
remembers 32 offsets, and counts a step *back* from one known offset to another. Forgetting is by time
where frames are many. Wild readings never count, since neither end of their step is known. Replacing
the offsets in turn failed with 40 radios, which also take turns. They are now replaced at random.

## Floods

| choice | why |
| --- | --- |
| Record the excess, with a flag | Dropping would be simpler, and cheaper. But a limit that is ever wrong would then lose data, and a connection's bytes are bounded anyway. |
| Savings of 4,000 copies, paid for by silence | We first gave every address its savings outright, thinking that a new feeder must have them anyway. The fault rig's flood of 256 addresses then had a million copies, 70 s of its connection's rate, before any limit. Now it has 30,000. With 40,000 the engine still spent 4.8 s on them; flagged as the backlog that they claim to be, they cost a fraction. |
| A limit on all addresses together | Found by reading, once backlogs were paced: two feeders within the other limits could have sent old copies faster than the log drains them, until the node was full. |
| A table with keys, which takes only admitted addresses | A table by hash alone needs no upkeep, but a flooder could evict honest addresses and make them look new. |
| A spool is taken at the time that the relay got it | Its age is then charged against the limits, and its counter keeps its floor. This replaced a second `Intake` for spools. |

A relay that lies about ages can use the allowance of up to 116 days, once on each node. What it sends
is then late, uncorroborated, and bounded by the connection's rate.

## One UUID at two stations

Two connections from one station are now normal, so only their content can tell. We considered sending
hashes of recent receptions between nodes. That needs a history of them, and fails when one connection is
reduced and the other is not. A node instead describes each feed by its floor and its latest address, and
the other looks that up in the table that it keeps for floods. Only receivers with two connections are
described, at 28 bytes each.
