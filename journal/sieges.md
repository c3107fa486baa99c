# A spoofer that stays on

In the real attacks, every aircraft near a coast circles one airport for hours. Learning trusted whatever the engine had
not yet doubted, and a sparse coast doubts little. So the cells learned that the airport is heard everywhere, and its
claims became clean.

## Zones

The engine may not look at other aircraft, or a verdict would not replay alone. So the calibrator keeps each aircraft's
latest sample, and publishes a few circles with the model. Tallies in a zone, or heard from an area, teach nothing.

The first idea for a spot was the published one: three aircraft in one square kilometre. Gliders in a thermal do that, and
so does the simulator's final approach. Requiring the three to be doubted was not enough either. Under a shared offset all
traffic is doubted, and a real airport, moved, made a spot in 3 of 24 runs. What marks a spot is that its aircraft are
*not* together: their true positions, or failing those the middles of their hearers, lie over 24 km from their mean. A spot
whose located aircraft turn out to be together ends at once.

The engine convicts aircraft that linger in a spot, so a spot that any suspect renewed could live on its own convictions.
Only an aircraft that is known to be elsewhere renews it.

An area could have been a mark on each receiver that hears trouble, which needs no geometry. But a receiver hears 400 km,
and with 6% of aircraft attacked one by one, every receiver hears three. Circles of 150 km need a third of their traffic
struck within 10 s, or 60% at all. Two runs of `mixed` had none.

## Honest receivers were set aside

A receiver that alone hears aircraft that others should is `UNCORROBORATED`. In a siege that is every receiver at the
edge: 5 of 62 in four runs. It did little harm until such receivers stopped being witnesses altogether. Zones now screen
those tallies. The charge also needs four different aircraft, since one long spoof could reach the limit alone.

## Keeping the clocks

With every claim false, a message says something about the clocks only if four receivers heard it. Suspects were sampled
at the engine's true position if that was good to 3 km, under the prior of 2 km that any doubted claim gets. Along a coast
the position is seldom that good, and the prior was the clocks vouching for themselves.

Share of clocks vouched for during and just after 20 minutes with every aircraft spoofed, on seeds 4 to 11:

| receivers | 8 | 8 | 9 | 10 | 10 | 11 | 12 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 1% | 7% | 26% | 7% | 80% | 91% | 45% | 100% |
| any position good to 30 km, refined here, with no prior to speak of | 1% | 51% | 71% | 20% | 86% | 95% | 57% | 100% |
| and vouching at 600 m in place of 250, with corrections for 60 s after it in place of 15 | 1% | 64% | 76% | 44% | 88% | 96% | 79% | 100% |

True positions stayed inside their radius 99% of the time. The 60 s were then cut to 40, which is as long as the engine
uses a clock that nobody vouches for.

The thinnest coasts still lose their clocks, and then true positions are 40 to 100 km out. They have few messages with
four hearers. A track is often heard by four receivers in turn, two or three at a time, so fitting position and velocity
to each track along with the clocks should help. Taking the engine's track as a tight prior would be simpler, and was
rejected: the clocks would stay vouched for while they drifted in the directions that nothing observes.

A calibrator that starts during such a siege gets no clocks until it ends, though the spot still convicts.

## A moving site, let back too soon

Once the engine convicted on a pair of clocks, one false incident appeared in 1,380 hours of sick receivers. One of the
pair was on the move, and had been let back after a minute in which no refit of its site had succeeded. That is no sign of
standing still, so the wait is now ten minutes. A fitted site's own error also joined its clock's stated bias.

## Forgers

Three receivers that mistime one aircraft together are right about all others, so their clocks are vouched for. The engine
outvotes them where it can, and they opened 6 false incidents in 8 runs where it could not. The calibrator now bars the
clocks that it sees doing so on an aircraft that others confirm. Requiring four confirming receivers and two dissenters in
each of five messages caught forgers in only 2 runs, since samples are thinned. Three, and company in just the last
message, caught 17 of 24 and left 2 false incidents. It also barred one honest clock of 1,600 in four other runs.
