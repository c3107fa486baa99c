# What clears an incident

Four bugs closed an incident `cleared` while its spoof went on. The bar had been chosen so that every incident could
close: it was raised to whatever the type code allowed, and to 1 km at least. We turned that round. The bar is the
offset as measured, and an incident that nothing can clear stays open until its aircraft goes unheard.

A measured offset is a lower bound, and is often far too low: 0.7 km for a freeze that no clock timed. By itself that
would have left many incidents open. But a jump away from a convicted track measures it afresh. If the new track is
right to within half of the leap, the old one was out by the other half, so a verdict that fine could have seen it.

A jump can also begin a smaller spoof. Without clocks there are two reckonings of where the aircraft is: its last
believed track flown on, and its claim less the sum of its jumps. The first fails after a turn, and the second for a
spoof that does not follow the aircraft.

| clear a new track by coarse verdicts | outcome |
| --- | --- |
| if the last true track could have reached it | Not built. After 90 s it can reach 20 km aside. |
| only if it is on one of the reckonings | Not built. An aircraft that turned while at a false airport would never be cleared. |
| **unless it is off both, and flies just as one of them does** | A parallel course shows that the reckoning holds, so the gap is the new offset. |

In four worlds without clocks, spoofs that shrank to 3, 10 and 35 km stayed open, whether from an offset or from a false
airport, and those of 200 km that ended were cleared. One that shrank to 720 m was cleared too, which is inside the
reckoning's error.

| before and after, on seeds from 500 | in 5 s | in 30 s | honest clean | false incidents |
| --- | --- | --- | --- | --- |
| `everyday` | 92.9%; 92.9% | 96.3%; 96.3% | 90.4%; 90.4% | 0; 0 |
| `coast-14` | 59.5%; 60.1% | 85.0%; 85.0% | 48.2%; 48.1% | 0; 0 |
| `no-clocks` | 42.2%; 42.8% | 60.0%; 60.6% | 88.7%; 88.7% | 0; 0 |
| `jamming-drag` | 63.3%; 62.5% | 84.1%; 84.1% | 89.0%; 89.0% | 0; 0 |

That table also covers the cures for broken tracks, which were made at the same time.
