# A verdict for every message

## The problem

A message that came after a later one's verdict was dropped, and a copy more than 128 messages late
took a second `seq`. The interface now asks for a late verdict, ten minutes of memory, and an exact
rule: never after a message that was both sent and seen later.

## Remembering ten minutes

At peak that is 22 million messages, in every checkpoint.

| option | bytes a message | outcome |
| --- | --- | --- |
| a 32-bit hash, as before | 4, incompressible | Not built. With 1,200 entries each, 1 lookup in 3.6 million hits by chance, and silences a message. It holds no time or place, so `after_seq` needs more. |
| a 16-bit hash, found by place | about 2.5 | Not built. We estimated 3 in 10,000 late messages silenced. |
| rebuild from the shard log at each load | 0 | Not built. About 750 MB to read, and loads were already the trouble at growth. |
| **the exact bytes, as residuals from a prediction** | 3.3 in memory, 2.6 in a checkpoint | No false hit. It also holds each message's time, `seq`, place and standing. |

So the exact thing is smaller than its hash, and is "the track as it then stood" for free.

Reading a page takes about 2 µs, so live messages must not. One that lies just ahead of a live
track is new without a search. That rule is needed anyway: an aircraft that circles sends old bytes
again. A thawed backlog first cost 0.4-0.8 cores on one shard of peak, since each copy read its page
at every visit while it waited. Keeping the pages last read, and sorting a copy once, gave 0.2-0.28.
We changed both together, and did not measure them apart.

## Order

Arrival order always obeys the exact rule, and so does a late verdict. Only a reordering can break
it. So a reordering needs proof, and a last check before each `seq` makes a message late if one that
arrived after it was numbered without proof. What counts as proof took several tries:

| taken for proof | broke on | now |
| --- | --- | --- |
| one receiver's counter | a clock that jumped back between the two | it must agree with that receiver's stream, or have a second |
| calibrated clocks, 10 ms apart | a clock that jumped and was not yet noticed | 0.3 s apart, and in step with server time |
| place, for lone copies | once in 12 million on a cluster, on a spoofed track | see below |

With no clocks, and each copy delayed at random by up to 1.5 s (855,000 messages, a tuning seed):

| place proves the order of two lone copies | late | against the exact rule |
| --- | --- | --- |
| only 1.5 s apart | 2.5% | 0 |
| **0.25 s apart on a steady track: 8 messages, over 60 m/s** | 0.73% | 1 |

The release left 0.13% unnumbered in a like world, but broke the rule 1,347 times, and held
messages for 2 s. Most of the 0.73% is the price of the 1 s hold, which feeds that keep their own
order do not pay. There the shorter hold took the wait's p90 from 1.37 s to 0.71 s and its p99 from
2.05 s to 1.66 s, and made 28 of 855,000 messages late.

## Equal bytes

An aircraft whose position updates once a second often sends the same bytes twice. Splitting them
by time gave second `seq`s whenever a copy was misdated. Of 570,000 messages with useless clocks:

| equal bytes are split by | second `seq`s | fewer verdicts than transmissions |
| --- | --- | --- |
| time, once the aircraft has the habit (the release's rule) | 53 | 39 |
| time with a margin of four sigmas, for a position seen twice | 16 | 311 |
| **one receiver's repeat or calibrated clocks; time only when it stands still** | 3 | 322 |

Those 322 were heard by disjoint receivers, and are one message by the interface. With clocks they
are 14 in 855,000. Believing a lone first copy's clock up to a lag of 0.6 s, in place of 0.2 s,
halved that, but took second `seq`s among sick clocks from 15 to 70. We kept 0.2 s.

## Repeats across a stall

The fault rig's last wrong answers were nearly all repeats, about one in each freeze. To see them in
numbers, we gave 70% of aircraft a position that updates once a second, in place of 5%, and stalled
one of two ingest nodes ten times in 150 s, for 2 to 15 s. Each figure below sums two worlds of 400
aircraft, each run frozen and cut off: 900,000 messages and 80,000 repeats.

**A closed message's copies joined its repeat.** The first of two equal messages closes half a second
before the second. In between, its late copies found only the second, and joined it. Two verdicts
then named one reception, or that receiver's true copy of the second seemed to show a third message.
Such a copy is now left out. On fresh seeds:

| | before | after |
| --- | --- | --- |
| two connections: receptions named for two messages | 66 | 0 |
| the same, with 60 clock faults an hour in each receiver | 114 | 26 |
| one connection: second `seq`s | 3 | 2 |
| the same, with no clocks | 8 | 0 |
| two connections, no clocks: second `seq`s | 9 | 9 |
| one connection: repeats with no verdict | 48 | 48 |

On the tuning seeds the last row rose from 79 to 81. It was 83 until we exempted repeats that came in
a backlog themselves. The five cases that we read among the sick clocks each had a misdated message
or copy, which looks like a third transmission between the two.

**A stall parts one receiver's two copies.** The first is judged and closed before the second comes.
The counters do show two messages, but history keeps neither who heard a message nor their counters,
which would be 8 bytes a copy against 3.3 a message. We tried time in their place: a clocked copy
0.32 to 1.1 s after its equal is new, if the aircraft has been seen to repeat itself. On the tuning
seeds, against the engine before either change:

| | no verdict | a verdict too many | named for two messages |
| --- | --- | --- | --- |
| sound clocks | 79 to 7 | 6 to 22 | 80 to 17, where leaving copies out gave 0 alone |
| sick clocks | 103 to 16 | 69 to 221 | 99 to 82, where it gave 15 alone |

A copy dated half a second wrong looks just like a repeat, so this trades one wrong answer for two
others, and we left it out. The exact cure is in the ingest node, which sees both frames on one
connection however long it stalls, and could flag the second. That is the next thing to try.

**With no counters and 1.5 s of jitter on each copy**, 16 of 337,000 messages took a second `seq`,
before and after. The nine that we read were all bytes that really were repeated. It appears that a
receiver's slow copy of the first joins the second, and its next copy then shows a third. A real
third transmission looks the same, except that one receiver may report all three. Asking for that
would silence an aircraft that has just frozen, so we did not build it.

**After a whole cluster's restart**, 50 messages in one second were out of their true order. In the
seven that we read, a slow feed's lone copy arrived after the next message, and no receiver heard
both. Every clock was a moment old, and no track had been heard for 8 s. So nothing that we take for
proof was there, and they kept their order of arrival, as the exact rule allows. Trusting weaker
signs is what broke that rule in the tables above.

## What we got wrong

- **Convicting a late jump on kinematics**, as a live one is. A misdated backlog lies off the path by
  its time's error, and that opened 16 false incidents in 1,041 honest hours with useless clocks.
  Now the hearers must convict, over 80 km. The two seeds that we ran again, which had six, have none.
- **A backlog that comes a little each tick** kept going ahead of a waiting live message, for as long
  as it lasted. Each message now has a deadline that flushes all before it.
- **An undated backlog's first frames**, from before a turn, took `seq`s as a jump. They must now be
  reachable from the last claim, and not lie on the path already flown.

Scripted cases passed throughout. Nearly all of these came from the property test over whole worlds,
or from the fault rig.

## Cost

The engine's CPU time for each reception, over seconds 25 to 59 of peak on a fresh seed. The two ran
side by side, three times, on a busy host. The new detector is included.

| | release | now |
| --- | --- | --- |
| ns a reception | 806, 636, 647 | 878, 817, 833 |
| checkpoint after a minute | 44.8 MB | 50.0 MB, of which history is 5 |

We aimed for a few percent more, and missed: it is 9 to 29%. On a tuning seed the new detector alone
cost no more than the release, so the rise belongs to this work. We also meant checkpoints to shrink.
Tracks, open messages and their copies are 41 MB of them, and are mostly floats that do not compress.
They cost less only because they are taken once a minute, in place of every 10 s.

The engine waits on memory, and a message is now four cache lines in place of three. Decoding once
for both sorting and placing, prefetching only what a visit will use, and skipping visits that can
change nothing took the engine from 1.47 to about 1.25 times the release's cost, together. Cutting
a message back to three lines is the next thing to try. Transposing a checkpoint's bytes before
compression saved 11% at the same speed, and was left out.
