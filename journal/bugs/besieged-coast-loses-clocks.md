# A thin coast loses its clocks while every aircraft is spoofed

Cured where some messages have four hearers. Where none has, it is a limit. Known from the project's own simulations.

With every claim false, a message says something about the clocks only if four receivers heard it. Eight receivers along 1,200 km have few such messages. In two of three
worlds the median true radius grew from 5 km to over 250 km within six minutes. Incidents stay open, and the radius is honest: it held 99% of the time in `siege`, which has 14 receivers.

[Sieges](../sieges.md) has what was tried. Fitting each track's position and velocity along with the clocks is the next thing, and was not built.

We also let such messages vouch when they fix the time only to 2 km, not 600 m, and let corrections go on for 200 s after a vouching. After five minutes the radii of three worlds were 248, 285 and 167 km,
against 250, 306 and 278. Neither was kept. Those coasts have 0.2 to 0.9 messages a second with four hearers, for eight clocks.

[Clocks that coast](../few-teachers.md) put the loss off, and do not prevent it. These are median true radii in km, in the test's world and the next two, for messages with three copies.
The later figures also have other changes to the engine.

| seed | in the siege's third minute: before; after | in its fifth |
| --- | --- | --- |
| 7 | 204; 18 | 251; 180 |
| 8 | 115; 12 | 299; 17 |
| 9 | 5; 5 | 5; 10 |

By the end of the first, two of the eight clocks are gone and the rest coast. A place takes four.

**Cured: sound clocks were quarantined.** Four hearers and a free position leave one degree of freedom, so a misfit is every hearer's alike. In seed 7 two lines had drifted a few hundred metres apart,
both were called `JUMPED` in the same second, and in a siege no line is regained. Such a misfit now widens the lines' errors by 300 m and lets them follow faster.
The radius in the fifth minute went from 186 to 13 km there. On seeds 1000 to 1009 it fell from 21 and 23 km to 7 and 8 in two worlds, and changed little in the rest.

**Cured: the clocks were not lost at all.** Four of those ten worlds still ended at 185 to 356 km, and we had blamed the engine's need of four clocks. In seed 1005 the clocks were vouched for, and good to 100 m. There were two other causes.

- Only an honest claim renewed a [tie](../tied-clocks.md). A minute into the siege none was left, and every range was doubted by 8.5 km. An aircraft that the clocks place now keeps up the ties that hold, and makes no new one.
- Three hearers leave two places, and half of the tracker's aircraft had both. For a minute the old track hid that. The place that convicted it now chooses between the two, and the flight keeps its side until it nears the hearers' line.

We measured the two together, and not apart. These are medians in the siege's fifth minute, in km.

| seed | 1000 | 1001 | 1002 | 1003 | 1004 | 1005 | 1006 | 1007 | 1008 | 1009 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| radius before | 352 | 4.6 | 23 | 10 | 186 | 271 | 332 | 10 | 8.8 | 5.9 |
| and after | 352 | 2.1 | 10 | 3.2 | 5.0 | 9.1 | 332 | 2.9 | 2.9 | 3.3 |
| error before | 115 | 1.3 | 7.0 | 2.2 | 25 | 46 | 58 | 1.8 | 2.3 | 1.6 |
| and after | 112 | 0.2 | 0.8 | 0.2 | 0.4 | 0.8 | 58 | 0.3 | 0.2 | 0.2 |
| messages with four hearers | 3 | 185 | 10 | 62 | 35 | 35 | 0 | 54 | 83 | 140 |

In the worst world 98.8% were inside their radius, against 98.4% before. Over all alerts of four such sieges of 18 minutes, whatever their hearers, the median error fell only from 52 to 38 km.

**The limit.** Any three arrival times fit some place. So where no fourth receiver hears, clocks that drift over aircraft on one path give the same timestamps as steady clocks over aircraft on another.
Nor can three hearers tell an aircraft that entered spoofed from its second place. The safe answer is a radius that holds both.

Test: tests/core/engine/test_sieges.py. Seed 1006 is the limit.
