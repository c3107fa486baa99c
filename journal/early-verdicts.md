# When to judge a message

## The problem

Copies of one message arrive up to 2 s apart, and verdicts must come in message order. Waiting 2 s
for every message solves both, and puts 2 s on every alert. Judging at the first copy is quick, but
a message that only a slow feed heard then arrives after its successor's verdict, and gets no `seq`.

## What we noticed

Two facts remove most of the trade-off.

A transponder sends positions 0.4-0.6 s apart. If a message is within 0.8 s of the last one judged,
nothing can lie between them, however slow the other feeds are. Only a message after a gap has to
wait, and a well-covered aircraft has almost no gaps.

And a verdict does not need its own message's late copies. A claim that continues a track is as
right as that track, which earlier messages have already tested. So each message is looked at
twice: judged at once from the track's standing, and added to that standing 2.3 s later.

Both need the time of sending to much better than 0.2 s, which server time does not give. Intake
takes each feed's batching out with the receiver's own counter, used only as a stopwatch, and the
calibrator learns each feed's steady delay. The median error is then 10 ms. Before delays were
learned, every gap test failed and the median wait was 2.04 s, which is how we found out how much
rests on this.

## Options

`mixed`, seed 7, 600 s, 1.7 million messages, through `score`. Waits run from the true time of
sending. Alert times are for the 77 well-covered jumps of 2-100 km.

| rule | wait p50 | p90 | p99 | own `seq` | median alert | alerted in 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| always wait 2 s (commit c8c0007) | 2.04 s | 2.08 s | 2.10 s | 99.994% | 3.07 s | 92% |
| never wait for a gap | 0.16 s | 0.63 s | 1.99 s | 99.918% | 0.66 s | 100% |
| **wait only after a gap** | 0.16 s | 0.99 s | 2.02 s | 99.994% | 0.66 s | 100% |

Never waiting loses 13 times as many messages, and sits on the 99.9% line in a world where few feeds
are slow. Waiting after gaps costs nothing that matters: those aircraft are at the edge of coverage.
The p99 stays at 2 s in both, because a message also waits for a second witness.

The fixed wait is a little worse than it need be, as the jump test sees only unsettled messages and
that rule leaves it few. Its floor is 2.5 s.

## What went wrong on the way

- **A fixed 0.8 s wait for the second witness.** With feeds made up to 1.5 s slow, only 93.8% of
  well-covered messages were clean at first, and 10% of all verdicts were revisions. A message now
  waits the full 2 s if its track usually gets a second witness, and 0.6 s if not: 99.8%.
- **Time alone for order.** With no clocks and every copy delayed at random by up to 1.5 s, 17% of
  verdicts were out of order. An aircraft moves 100 m between messages and CPR resolves 5 m, so
  position along the track orders messages that time cannot: 0.7%.
- **Splitting equal bytes by time.** Some aircraft send one position twice. We split two copies that
  were 0.3 s apart by well-calibrated feeds. One feed with a misjudged delay then doubled every
  message that it heard (1% of all, in `sick`), and could never be corrected, since the calibrator
  no longer saw its copies beside others. Now time may split only for an aircraft that one receiver
  has been seen to hear twice. Trusting only that proof, position by position, lost 0.1% of messages.
- **Two aircraft with one address** send within 50 ms of each other, and one lost its `seq`. A
  message up to 0.25 s before the last one cannot be the same transponder's, so it keeps its turn.
