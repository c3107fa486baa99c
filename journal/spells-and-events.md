# Area events, rebuilt on spells

## The problem

Events were found in two ways. Incidents were linked by [six signs](area-events.md), with further rules for manners and strays. Lost fixes had [a test of their own](jamming-events.md), and a circle that took in whatever came near.
Neither looked at the clean traffic between two groups, and a victim kept its event going wherever it flew. In [worlds with physical sources](judging-area-events.md), only a quarter of the sources got exactly one event in time.

## The design

Everything that an aircraft suffers is one record, the spell. The dispatcher sets the spells against a census of the aircraft that were spared, and asks four questions. Each is a pure function of that scene.

| question | answer | file in live/delivery |
| --- | --- | --- |
| Is this crowd chance? | The old test of jamming, for every effect. The chance of a coincidence falls with how close two onsets are, and how alike two false positions. | crowds.py, falsehoods.py |
| Does clean traffic lie between? | One source's share of victims has one peak along any line. So look for a stretch that is far cleaner than something on each side. | corridors.py |
| Whose is this spell? | The nearest event's, if it is in time, in reach, not unlike the rest, and not parted from it. A sudden crowd at another time and place is a new source. | grouping.py |
| Has it stopped? | A running sum of recoveries and unharmed crossings, less new victims, must outweigh those still affected or silent. | crossings.py |

An event is saved whole whenever it changes, so a gateway only reads it. Before, each gateway worked out places and strays afresh on every request.

| rejected on paper | why |
| --- | --- |
| Fit discs, and merge two if one explains as much | Beams and horizons are not discs. With hundreds of victims, two discs would always fit better. |
| Link victims with no spared aircraft between them | A real source spares most aircraft near its edge, so it would fall into pieces. |
| Let an event split when a gap shows | Programs and marks rely on members staying. A crowd of lost fixes waits until 6 s after its onset instead, when most are listed. That made the first notice about 1.5 s later. |
| Run the grouping in another process | A whole look takes under 0.1 s with 1,000 victims. Between looks, a new alert is set against only 32 members of each event. |

## What each change gained

These are `inland` worlds of `benchmarks/interference.py` that were used for tuning. Several changes went in at each step, as the machine was short of time, so no figure is one change's alone.

| step | worlds | exactly one event, within 10 s | pairs kept apart | ended 3 minutes after the source stopped |
| --- | --- | --- | --- | --- |
| the first version | 0 to 44 | 46 of 73 | 11 of 16 | 4 of 7 |
| a sudden crowd elsewhere is a new source; reach is bounded; the circle allows for chance | 0 to 44 | 63 of 73 | 16 of 16 | 9 of 14 |
| a stroke may be wider than a horizon; the end is dated by the first recoveries | 0 to 59 | 83 of 100 | 21 of 26 | 11 of 16 |
| strangers weigh at least a half; chance is learned from the rest of the sky | 0 to 59 | 86 of 100 | 21 of 26 | 16 of 16 |
| less traffic parts places that are far apart; the first stroke sets the circle | 0 to 59, and 20 coasts | 103 of 119 | 24 of 26 | 16 of 19 |

## Wrong guesses

- **A generous join is harmless.** Each chance spell at the edge widened the circle, which reached more of them. In ten minutes circles grew to 700 km and swallowed their neighbours. Among 20 unrelated spoofs a minute, one event took all 98.
- **No source reaches beyond its horizon.** That is so, but a hard bound split 300 simultaneous victims in a square of 800 km. One stroke with no clean traffic in it is now one event at any size.
- **Weigh an unharmed crossing by the share that is struck.** For a faint source, the chance spells then outweighed the crossings, and its event could never end.
- **Count any aircraft that appears in the area.** When receivers returned, the spared traffic appeared first and ended the event. Victims that are heard again now count against it.
- **A gap is a run of spared aircraft.** Among 1,150 aircraft, one strip 9 km wide had none of 39 struck, by chance. A gap must now be 20 km long, and stronger the more aircraft there are.
- **Recovery ends a spell, whenever it is heard.** [It does not.](bugs/silence-counts-as-recovery.md)

## The result

RESULT

## Upgrading

Until edition 3, each step also holds what d751e578 reads: news of jamming, flights, and its form of the checkpoint. Its steps are turned into spells and events as they are read.
We ran each release's dispatcher on two simulated attacks, and had the other follow its steps, load its checkpoint and carry on. The event kept its ID and its counts in all directions.

One thing is lost. If an old dispatcher takes over from a new one and saves a checkpoint, the spells without a fix that end meanwhile are never told to have ended.

## Not built

Warning of the aircraft that will enter an event's area. The census has their positions and courses, and the transmitters of [the source's fit](locating-sources.md) give each a chance of being struck.
