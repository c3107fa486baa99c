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
- **An unplaced spoof is out by its distance from its hearers.** Four dragged neighbours then seemed to be sent to one place, and opened a second event. Within earshot that distance now counts as unknown. This came after the figures below.
- **Recovery ends a spell, whenever it is heard.** [It does not.](bugs/silence-counts-as-recovery.md)

## The result

The `inland` worlds are seeds from 1000 on, which were not used for tuning, at 21df280b. The look-alikes were run again at cf1f19bc, which changed how pulsing sources end. d751e578 was judged on the first 100 and 20 of them.

| | d751e578 | now | wanted |
| --- | --- | --- | --- |
| exactly one event, within 10 s | 42 of 163 | **250 of 280** | 95% |
| an event within 10 s | 126 of 163 | 271 of 280 | |
| pairs with clean traffic between that shared an event | 16 of 43 | 0 of 64 | none |
| false events among look-alikes | 28 in 1,441 flight-hours | 0 in 5,110 | none in 5,000 |
| beside sources, events of which most aircraft were not victims | 88 in 7,194 | **5 in 12,180** | |
| ended, three minutes after the source stopped | 2 of 13 | 55 of 61 | |

So 89% is short of the aim. Of the 30 misses, about two thirds are a second event: a neighbour's that took some of the victims, or a part that later merged. The rest are [small sources](bugs/small-source-under-way.md) whose event came late or never.
Two of the 26 pairs in the tuning worlds [did share an event](bugs/faint-sources-share-event.md). One event of 150 ended while its source was on, and was not traced.

In the older scenarios, on two seeds each, nine kinds of attack each gave one event with all their victims. One world of 45 unrelated spoofs a minute gave one false event, of 13 incidents in 95. That is no better than before.
In two worlds of 45 minutes, each long event lapsed its mark once as `grew`, though its source had not changed: its first size is taken before the slower victims have been struck.

`benchmarks/event_storm.py` strikes 1,000 of 18,000 aircraft at once. Under a profiler the dispatcher's longest turn took 86 ms, and it used 8% of a core.

## Upgrading

Until edition 3, each step also holds what d751e578 reads: news of jamming, flights, and its form of the checkpoint. Its steps are turned into spells and events as they are read.
We ran each release's dispatcher on two simulated attacks, and had the other follow its steps, load its checkpoint and carry on. The event kept its ID and its counts in all directions.

One thing is lost. If an old dispatcher takes over from a new one and saves a checkpoint, the spells without a fix that end meanwhile are never told to have ended.

## A second pass

Of 251 sources in 150 tuning worlds, 25 missed "exactly one event, within 10 s".

| cause | misses | what was done |
| --- | --- | --- |
| A small source that was already on, or whose fifth victim came late | about 14 | A standing crowd is tested 30 times less strictly, since it changes slowly and so gives chance fewer tries. That cured one, and made two others sooner. |
| A drag or a spoof that was already on, whose alerts come only once clocks are learned | 4 | Nothing: no event can come before its spells. |
| One stroke cut in two by a chance gap, and merged after both had notices | 2 | Nothing: see below. |
| Two sources that overlap, or that came on together | about 5 | Nothing. |

**Small sources are at the floor of the noise.** We took each 5 s of 25 look-alike worlds, and the moment at which each missed source was due, and scored the densest standing crowd. The look-alikes' worst scored 6.0 nats. The missed sources scored 3.5 to 10.7, and most were under 8.
A Bayes factor over transmitters, with heights and graded edges, separated them no better: 3.8 against 1.4 to 6.0. So most of these can be had only with false events.

| also tried | result |
| --- | --- |
| A lone spell joins only if 2 of its 24 nearest neighbours are the event's victims, or 8 if it may have switched ADS-B off | Kept. Formations that switched off no longer outnumber a small event's victims. |
| Give a lone spell to the event with the most victims among its neighbours | The larger event took a smaller one's victims, and so grew. Two more worlds of 18 missed. |
| Ask twice the evidence to part a stroke that one horizon holds | It cured one of the two, and joined two staged sources with 120 km of clean traffic between them. |
| Part a stroke more readily if it is wider than a horizon | It was cut, announced twice, and merged again. |

The other changes have their own files: [strays](bugs/event-swallows-spoof.md), [backlogs](bugs/jam-in-backlog-unlisted.md), [neighbours](bugs/neighbour-keeps-event-open.md), [shared events](bugs/faint-sources-share-event.md), [the source](locating-sources.md#flights) and [warnings](warnings.md).

### The result of that

These are 200 `inland` and 75 `look-alikes` worlds from seed 2000 on, at 738da749. They were fresh but for four, which showed [early endings](bugs/neighbour-keeps-event-open.md) and [early starts](bugs/broken-aircraft-date-event.md), and which we then used for the cures. The first column is the table above, on other seeds.

| | before | now | wanted |
| --- | --- | --- | --- |
| exactly one event, within 10 s | 250 of 280 | **296 of 334** | 95% |
| an event within 10 s | 271 of 280 | 321 of 334 | |
| pairs with clean traffic between that shared an event | 0 of 64 | **3 of 93** | none |
| false events among look-alikes | 0 in 5,110 flight-hours | 0 in 5,409 | none in 5,000 |
| beside sources, events of which most aircraft were not victims | 5 in 12,180 | 2 in 14,436 | |
| ended, three minutes after the source stopped | 55 of 61 | 78 of 79 | |
| ended while a source was on | 1 of 150 | 0 of 400 | none |

So the endings are mended, and the 89% has not moved. The old code shared 4 of 67 pairs in the tuning worlds, so its none of 64 was luck.
Here two thirds of the misses had a second event: half of those merged later, and half were a neighbour's that held some of the victims. Grouping still goes by circles and corridors.
The next thing to try is to let [the source's fit](locating-sources.md#flights) decide between one transmitter and two, before the second notice. It takes 0.2 to 0.5 s, and the notice has about 4 s to spare.

In those 275 worlds, 1.3% of spoofed victims alarmed as strays. A loss that is heard only in a backlog gets its spell when that arrives, and is dated by its arrival if the feed has no counter.
