# When nearly every aircraft is out by one offset

Clocks are acquired from claims, and the fit outvotes up to a third of them. Start the calibrator while 70 to 100% of an
isolated network's aircraft are 3 or 30 km out, and the majority is the lie. On 60 receivers, seeds 0 to 3, 120 s:

| out by, share | clocks vouched for | well-covered false messages suspect | clean beyond their resolution | honest aircraft accused |
| --- | --- | --- | --- | --- |
| 3 km, 70% | 28-90% | 3-94% | up to 6% | 6 |
| 3 km, 90% | 29-44% | 1-20% | up to 27% | 15 |
| 3 km, all | 21-33% | 1-10% | up to 18% | |
| 30 km, 90% or all | 0-3% | 0% | 0 | 0 |
| any of these, with the survey | 88-96% | 96-97% | 0 | 0 |

At 3 km, neighbouring receivers fit the false claims well enough to be published, which is the dangerous case. At 30 km
nothing fits, and there are just no clocks. The missing 3% are the first seconds.

## Options

- **One least-squares fit of the offset and every clock.** A prototype had found the offset to 20 m that way. But with 30%
  honest aircraft it needs a robust start, for two unknowns a clock, and it is a second solver beside the one in use. Not built.
- **A third hypothesis in each message's consensus**, "the claim plus the offset". It needs clocks to choose by, and the
  clocks are what is missing. Not built.
- **Double differences** (in use). Two aircraft heard by the same two receivers within 2 s cancel both offsets. The rates
  are taken from single aircraft, whose own offset hardly changes in seconds. What is left has two unknowns for a whole
  district, so 48 random triples find them. Each aircraft is then labelled by its own differences, its messages in the
  window are moved, and the ordinary acquisition runs on them unchanged.

Three details matter.

- Differences are taken against the receiver's own counter. A message's time of sending is 0.1 s out, and two crystals part
  by up to 84 km/s.
- The offset may vary linearly across the district. "30 km east" means different vectors 500 km apart, by 2 to 3 km,
  and a spoof that is fixed in degrees differs from one that is fixed in bearing by as much.
- A wrong site looks like an offset to the pairs that it is in. So the gain must survive leaving out any one receiver.

Acquisition waits for a district's first result, for 15 s at most. That costs a small network about a second. Without the
wait, lines are fitted at second 2 or 3, and the survey has its rates only at second 3.

## What else it gave

**A slow drag of everything.** The survey follows the offset every 3 s, so two-hearer messages go on vouching. Coasts of 8
to 22 receivers kept 91 to 100% of their clocks through 800 s at 5 m/s.

**A way out of doubt.** After a restart in a siege, the siege ended, but every aircraft still had an incident. Only clocks
could clear them, and only undoubted aircraft could give clocks: 79% were back after 300 s, as new flights came. A survey
that finds the claims true now outranks the scorers' doubts, where clocks are starved. 93% were back in 25 s.

**Counters at a wrong rate.** If all run 0.4% slow they agree with each other, and calibrate to a wrong speed of light.
Intake needs a minute to see that against the server's clock. In 300 s, 51 honest aircraft were accused, and 6 at 0.2% fast.
The misses are then proportional to the double difference of the ranges, which one survey shows. Both are now 0.

## Cost

A survey takes about 3 ms, nearly all of it in gathering. Twelve are allowed a second, for starved districts, and one
more every 2 s for the rest. So a cold start at 4,000 receivers does not wait for them. A district that is reached late, and
has an offset, drops its lines then, and may have published wrong ones for some seconds.
