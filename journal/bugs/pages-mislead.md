# The console's pages misled, or disagreed with one another

**Cured.** Found by an independent test of the pages, in a browser. The tests are in tests/live/console/test_watching.py, but for those named.

| how it showed | cause | cure |
| --- | --- | --- |
| A cleared incident looked live in the strip. | Only events had a suffix. | It says "(cleared)" or "(unheard)". |
| A jammer was "quiet" while the cluster was frozen. | The page's clock ran on, and its news did not. | It is "unknown" while news is delayed. |
| A dismissed event's page hid its warnings (test_jamming.py). | The list's filter applied there too. | Its own page lists them. |
| "It is out by about 145 km" stood beside "Out by 9.1 NM". | The first was the opening alert's. | That sentence is left out. |
| A spoofer that had stopped was "still going on", and had three last times. | Two pages went by its victims, which can stay wrong. | All go by the event, and count those left spoofed. |
| Month disagreed with its own CSV (test_unheard.py). | It was up to a minute old, and had no time. | It has its time, and is renewed with each saving. |
| A report gave one circle twice, and three lowest levels. | A label of 0.5's; rounding; and levels flown beside levels struck. | One circle, the NOTAM's rounding, and a name for each. |
| "48,5 2,5 350" was a point named "48 5". | Every comma parted two words. | A name cannot be a number, which leaves one reading. |
| A phone drew the public map's cells 190 km out. | Text wrapped after the map was measured. | Every map follows its own size. |
| A typed date opened the wrong day. | The field was made anew at each change. | It is left alone while it has the focus. |

One thing was left as it is. While the pointer rests on the panel, a new card goes last, since a card that moved under it could be dismissed by mistake. The strip shows it at once.
