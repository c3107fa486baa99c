# Without clocks, antennas that are shaded on one side open incidents on honest aircraft

**Open,** as a rate of unconfirmed incidents: none of 4,800 honest aircraft under a shade of 12 dB, and 4 of 1,600 under 20 dB before the last rule below. A very deep shade can convict until it has been learned: the incident is [never confirmed](../confidence.md), and its evidence names this cause. The other world is an aircraft 200 km from its claim, on the side of the loud hearers. Found by an independent test of detection. It is no regression: dc5d1df gave 7 to 17 incidents in three of these worlds.

- **Promise:** only spoofed aircraft have an incident.
- **Trigger:** 20 receivers with no counters, in a city 120 km wide, all hear their eastern half 12 dB weaker, as under a mountain range. There is no saved model.
- **Got:** one of 80 honest aircraft had an incident on seeds 2 and 3, after 295 and 257 s. Seeds 1 and 4 had none. Only about a fifth of all messages are clean.
- **Cause:** a shade that all hearers share passes for the transponder's power, so it is hardly learned. We traced two. One flew along the shade's edge, loud at half of the
  hearers and faint at the rest, which is how a place 200 km aside would sound. The other was west of all 20, and was decoded further off than their mean range allows.
  Each had a case of 3 to 7 nats in every tally, for minutes.
- **Tried:** a case now fades in two minutes and not four. Twelve fresh worlds had 18 incidents, against 21. In replays, discounting many hearers by the root of their number
  left 1 of 9, but cut alerts in 30 s on spoofs just over 100 km out from 318 to 201. A bar that rises six times as fast left 3, and cost a tenth to a third of those ever alerted. Neither was taken.
- **Fewer:** the bar now rises faster [where the hearers stand in one city](spoofs-missed.md). A shade over a whole region does as much harm, and has no such help: 55 of 1,600 aircraft were convicted.
- **Also tried:** sparing an aircraft whose likeliest place leaves many silent who should hear it. Of 640 honest aircraft, a shaded city still had 2 convicted, and a shaded region 6 for 9. A staged spoof of 90 km lost its alert, so it was not taken.
- **Control:** with no shade, seeds 1 to 3 have no incident.

## Learning the shade

Those cures all raised a bar, but the model was simply wrong: after 400 s its cells had learned under 1 dB of the 12. `cells/shades.py` now pools neighbours' levels by bearing, with the transponders' power left in, since that cancels over many aircraft.
A shade makes an aircraft seem further off, so one factor on the range corrects levels, reach and gains together. There is none unless the pattern is 2 dB or more, and far beyond chance.

Eight worlds to a row, each with 80 honest aircraft and 20 spoofs:

| shade; sites within; spoof | false incidents | alerted, of 160 |
| --- | --- | --- |
| 12 dB; 120 km; 200 km | 2, now 0 | 67, now 107 |
| 12 dB; 500 km; 200 km | 18, now 0 | 118, now 149 |
| 6 dB; 500 km; 105 km | 0, now 0 | 123, now 130 |
| 20 dB; 240 km; 105 km | 5, now 0 | 71, now 99 |

**Wrong turns.**

- The sums first faded with time. When spoofs stopped the teaching, the shade was forgotten, and 15 honest aircraft were convicted in twelve worlds. They now fade only as they are replaced.
- An independent test made the traffic south of a town 6 dB weaker. That was learned as a shade, and cost three quarters of its cleans. A shade must now also show between the hearers of one aircraft.
- Honest cleans rose from a tenth to a half, and we nearly kept that. But a far aircraft in the open sounds like a near one in the shade, and no rival need lie on the shade's edge: 137 of 114,773 messages 200 km out were clean.
  The old model did it too, for 85 of 178,696 at 105 km. Higher bars did not stop it. So under a shade, `clean` takes a claim among the hearers, two that hear it loudly, and a second tally.

**Cost.** The model has one more array, which edition 1 does not publish.

**What is left.** On eighty fresh worlds, none of 4,800 honest aircraft was convicted under 12 dB, and 4 of 1,600 under 20 dB. So few are heard from such a shade that it is learned only in part. Allowing a greater factor changed nothing.
45 of their 876,979 messages 100 km out were clean, all in one world of 20 dB, and none of the 202,041 that were 200 km out.

## A shade whose depth is unknown

So little comes from a shade that its depth is never learned. A claim that lies in one is therefore not convicted unless it is loud, which no shade explains. Four worlds of 20 dB, with 75 spoofs of 105 km:

| no conviction unless loud, if | false incidents | alerted in 30 s |
| --- | --- | --- |
| (before) | 3 | 42 |
| most hearers have the claim in their shade | 2 | 35 |
| **a quarter of them have** | 1 | 33 |
| most hearers have any shade | 1 | 26 |

In the world that is left, seed 219, no shade had been published after 266 s.

Tests: tests/core/engine/fingerprint/test_limits.py, and tests/core/learning/cells/test_shades.py.
