# Feeds that were behind, and have caught up, get no verdicts for a looping claim

Open. Found by an independent test of the fix for [slow feeds](bug-slow-feed-second-seq.md), on 6401dd8. That fix brought it in. It breaks the promises that every message gets a verdict, and that `lost` means unheard for 10 s.

Four of 14 feeds, all with counters, are 20 s behind for 40 s, and then catch up at once. Five new aircraft that only they hear are then spoofed onto a circle of 10 s.
267 messages got no verdict, and three aircraft were called `lost` while they were being heard. With `--control`, where no feed falls behind, none was short. Nor was any on 56a4659.

**Likely cause,** from reading the code. `behind_s` lasts for up to ten minutes after a feed has caught up. `returning._is_behind` then disbelieves its old bytes, before counters or calibrated clocks are asked, and they are dropped uncounted.

`tests/finds/record/caught-up-feeds-silence-loop.py` shows it.
