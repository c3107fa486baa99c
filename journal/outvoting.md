# Outvoting one or two feeders

## The problem

An address had one order and two tracks, and any message could take a place in both. One feeder
could so replace an aircraft's standing, send its incident to strangers, or hold its messages up.
Two could push its track out. Yet each of their messages is owed a verdict.

## Options

| their messages | why not, or outcome |
| --- | --- |
| are dropped once learning sets the feeder aside | It takes seconds, and the promise is one. It is the second line of defence. |
| get a third track | Two wrong places would need a fourth, at 1.9 kB for every aircraft. |
| all get late verdicts | No client could mistake them for the standing. But so would the weaker of two honest aircraft on one address, out of a budget of 0.1%. |
| **take a `seq` in the same tick as the crowd's next message, just before it** | The last verdict is always the crowd's, even for a client that ignores `outvoted`. |

Only the last was built. The crowd is three *distinct* receivers within 10 s, not three copies of one
message: three receivers that each hear 55% give three copies only one time in six.

## What each rule is for

The test runs a world twice on the same model versions, so that learning cannot help. The five
attacks that we had been shown passed at once. Two that we added did not:

| attack by two UUIDs | seen | cure |
| --- | --- | --- |
| 600 m beside the track | 3 of 20 alerts up to 5.5 s late. The lies pooled their witnesses with the real jump, and steered its young track. | Receivers that keep being outvoted about an aircraft are doubted, and cannot pool. |
| the true position, during a spoof | A lie passed the crowd's slower message, and made it late. | A message with three witnesses is not passed by a weaker one that is close in time. |

Both now pass on six seeds. The doubted were first a 64-bit mask, which can come to cover every
honest hearer of a thinly heard aircraft. Keeping exactly the last two cannot.

## What we got wrong

A lone message was first outvoted for 10 s after the crowd last heard the aircraft, or while an
incident was open. The fault rig then saw `lost` for aircraft that were being heard, and a real
spoof's verdicts with no incident, in nearly every run: at the edge of coverage, lone and off the
track is normal. Outvoting now needs a crowd that is heard at that moment, or a record of
contradicting one.
We then kept an incident's old route for a lone claim that it could not have flown to. That left gaps
in the stream of the operator whose region it claimed, so every verdict goes by its claim again.

We expected outvoting to delay real jumps, whose first copies are always few. On a tuning seed it
did not: 94 of 103 episodes were alerted with and without it, at a median of 1.16 s against 1.17 s.
Contested messages wait rather than fail, and are all judged when the third receiver speaks.
