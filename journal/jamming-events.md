# When lost fixes are jamming

This test has since been [widened to every kind of spell](spells-and-events.md).

**Problem.** Aircraft lose their fix for their own reasons, and some never have one. An event must come within 10 s, and never by chance.

**A count is not enough.** With one broken GPS in ten, a hub of 900 has 90 with no fix all day, while five on a coast are an attack. So the dispatcher also gets a census of aircraft that
have a fix, and asks how unlikely the densest circle is. It allows each aircraft one loss an hour, and 15% to be without a fix at any time. An event opens at a chance of 1 in 100,000, and lasts
at 1 in 1,000. A fixed count was not built.

**Wrong guess.** The census first counted aircraft by their verdicts, and listings by their copies. When receivers fell silent, those with a fix left the count first, and a hub's broken ones
looked like jamming. Since 6c7a62d0 both come from the same copies, and those with a fix lapse last.

**Time to the notice,** from the first loss. `benchmarks/jamming.py`, on seeds 7101 to 7103, which were not tuned to, at f17e4180. It leaves out the cluster's own wait. 15% of receivers drop out at the onset.

| case | heard | seconds |
| --- | --- | --- |
| 300; with blank fields | 272 to 277 | 4.1 in all six |
| 300, with only other frames; on reduced feeds; with no clocks | 269 to 280 | 4.1 to 5.1 |
| 200 jammed and 100 spoofed | 179 to 186 | 4.6; it counts 180 to 186, and 82 to 96 spoofed |
| 30 | 17 to 27 | 4.6 to 5.1 |
| 12, on a coast | 10 to 12 | 4.5 to 5.1 |
| 10 | 5; 10; 6 | **19.1**; 5.6; 6.0 |
| 5 | 2; 5; 2 | none; 6.1; none |
| 3 | 1; 3; 1 | **none** |
| 30, one by one over 40 s | 16 to 27 | 8.1; **12.9**; **15.4** |

Of those 4 s, 3 are the wait before an aircraft is listed. One of these 31 announced attacks was announced as two events (`other-frames`, seed 7101).

**False events.**

| method | flight-hours | false |
| --- | --- | --- |
| Whole frames, seeds 7101 and 7102: `honest`, `honest-hub` and `honest-coast`. 3 to 10% of GPSs are broken, each aircraft has three mishaps an hour, and 40% of receivers drop out once. | 1,320 | 0 |
| Listings alone, with random losses: `benchmarks/false_jamming.py 5000 7101` | 15,000 | 0 |

The price is the small jammer: three heard aircraft among healthy traffic are listed and tracked, but raise no alarm. We looked at that again, and kept it. In two of the three worlds
only one of the three was heard at all. And at one loss an hour each, three of five neighbours lose their fix within 5 s of the first in 1 of 20,000 losses. Each loss is tried in several circles and
windows, so that would come near to the whole allowance of one false event in 1,000 flight-hours. Three with no healthy aircraft among them do open an event.
