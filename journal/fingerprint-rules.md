# Every rule of the fingerprint

These were in the manual. They are kept here with their reasons and figures, and the code has the current values.

## Method

1. **Tally.** Ten messages of a track make one observation: how many each receiver heard, their mean level, and their
   mean lateness. Silence counts only from a receiver whose other frames show that it listened to most of the ten, and not from a feed with no counter whose newest copies are 2 s behind. If most hearers fail that test, only their levels and horizons count.
2. **Fit.** The tally's likelihood is computed at the claim and at 31 rivals: rings 50, 100 and 200 km away, the
   middle of the hearers, and the claim's mirror image across the line that they stand nearest, which never convicts. That is tried twice: no nearer than 50 km, and no nearer than 100. After a jump,
   the old track is one more. The transponder's power is fitted, from 3 dB over the usual to 20 dB under.
3. **Add up.** Each rival's ratio to the claim is summed along the track, with a memory of four minutes, or two for the case against it. Fading is slow,
   so a minute of flight counts as one tally. A mean over the last 45 s is kept too, since a drag-off may have moved the claim. Where errors last, a slim lead that has halved withholds `clean`.
4. **Decide.** The first finding comes about 8 s after a track begins. A jump is also tested from its fourth message.

| finding | when |
| --- | --- |
| believed | Three or more receivers hear it, and the claim beats the 100 and 200 km rings and the far image by the learned margin, over the whole track and over the last 45 s. It is still the likelier without its most helpful hearer. The bars rise where copies are few, and where errors of level last. Receivers that should have heard it and did not must not outnumber its hearers, half of whom must have a learned gain or be trusted. The claim must give an altitude, and move at under 450 m/s. That is enough to teach the model. |
| clean | It is believed, and has lately beaten the [50 km ring](fingerprint-to-50-km.md) and the [nearer image](mirror-image-at-its-distance.md) too. Where errors last, it has beaten the far rivals by more. The last tally is under 30 s old. |
| suspect | A rival about 100 km or more away leads clearly without the most damning site. A smaller lead will do if it is overwhelming with that site, among three to six hearers, or more that are trusted and far apart. Hearers in one city may share a shade, and need more. Silence alone never convicts. The old track of a jump needs less. |
| excused | A quarter of its hearers have the claim in a shade, and it is not loud. It is then `insufficient_coverage`, unless it jumped. |
| overruled | Two or more clocks that timed it in the last minute all agree with the claim. |
| suspect, at once | The hearers after a jump of over 80 km favour the old track by 2 nats a message. Or [no aircraft could make the jump](../docs/detection.md), and they are not against the old track. A backlog's messages count only if two counters date them. |

Who heard says most, and levels less. Server order [adds nothing measurable](fingerprint-statistic.md#what-each-kind-of-evidence-added): feeds jitter by tens of milliseconds, and radio paths differ by one.

Receivers at one site share one vote. Where there are too many, 24 hearers and 72 silent receivers are used, chosen by
their isolation and not by what they heard. So the cost of a tally is bounded, even at a hub.

## What is learned

Everything starts from physics: a likely horizon and range, with wide odds.

| what | for each | from |
| --- | --- | --- |
| chance of being in sight | cell: 24 bearings by 12 elevations around each receiver | aircraft that, 40 s later, are clean or fit about as well as their rivals |
| level by bearing | receiver | the same |
| share of messages decoded, by range; scatter of levels | receiver | every track not in doubt |
| a shade: how much further off aircraft seem on each bearing. There is none unless neighbours' levels share a pattern of 2 dB or more. | receiver | the same |
| gain and slope | receiver | the same, once a second |
| the odds of each outcome, given cell and range | network | the same |
| the margin that clean takes: what 98.5% of well-heard flying can spare, from 1.5 to 11 nats. It starts at 4, and falls slowly. | network | tracks that fit better than their rivals |
| the share of a level's error that lasts two minutes. Until measured it is 0.5, or what lasts 35 s if that is more. The greater it is, the more a far mirror image must be beaten by, and the less one aircraft teaches a cell. | network | every track not in doubt |
| server delay and its spread | receiver | copies of the same message, within seconds |

Unless clocks confirm a claim, it teaches only if most of its hearers have, in the last ten minutes, heard aircraft in three
places 40 km apart at once. Otherwise one aircraft, or a close group, would teach the model that then clears it. Nor does it teach while
its hearers' levels fit better with all their traffic moved 120 km one way. Those not yet trusted then forget their gain, so a network that starts under one
false offset calls nothing clean until it ends.

Elevation is taken at the lower end of a path, which from a mountain is the aircraft. Cells take 1.1 kB a receiver, or
about 0.3 kB compressed. A saved model keeps all of this for every receiver whose id and site are unchanged.

## Receiver states

A receiver in quarantine is no witness for or against any aircraft. Only aircraft that other receivers agree about can
put it there, so a regional spoof does not.

| state | evidence | entered when | ends when |
| --- | --- | --- | --- |
| `LEARNING` | against a claim, its horizon counts half and its cells a quarter | It is new. | About four aircraft have agreed with other receivers, and 30 s have passed. |
| `TRUSTED` | full | | |
| `GAIN_CHANGED` | none | Three or more aircraft get louder or quieter together. | The step has been measured, after about 6 s. |
| `DEAF` | none | It keeps missing aircraft that it should hear. | It hears them again. After ten minutes its cells are learned afresh. |
| `MISPLACED` | none | It keeps hearing aircraft below its horizon. | It stops. Each recent offence slows the return. |
| `UNCORROBORATED`, `SWAPPED`, `MIRRORED`, `DUPLICATE` | none | It is [set aside](../docs/calibration.md). | |

A receiver's levels are not used while one aircraft's differ as much as two aircraft's do, as random ones would. What it heard still counts.

## Limits

- A claim is clean only where the hearers can tell it from every place 50 km away, which few or ill-placed ones often cannot.
  These are the shares of honest messages with four hearers that were clean after the first minute, among spoofed traffic
  (`fingerprint-odds`). Two seeds are few, so each pair is of [the measured ones](../docs/detection.md); and of 7000 and 7001 as of 4cb777ee:

  | receivers | fading that passes | with a lasting loss of 2 dB on each link | of 4 dB |
  | --- | --- | --- | --- |
  | 30 in a square of 600 km | 75; 78% | 62; 62% | 22; 19% |
  | 14 in a square of 800 km | 26; 53% | 5; 14% | 0.2; 3% |
  | 20 in a strip of 60 by 600 km | 49; 63% | 25; 30% | 11; 8% |

  All started from no model. Few receivers, one city's, and those that report no levels do worse too.
  Start from a saved model where clocks are poor.
- Some spoofs of 200 km with no jump are [not alerted](bugs/spoofs-missed.md), most of all where levels say little of range. They read `insufficient_coverage`.
- Clean is a statement of odds, and errors come an aircraft at a time. In those two runs, 1.6 and 0.4% of messages 50 to 56 km out were clean, and 4.7% in the first's worst world.
  Of those 100 km or more out, none of 209,808 was clean in the first. In the second, run again for this release, none of 208,355 was, where the aim is 1 in 10,000.
  [Many more seeds](bugs/shadows-favour-far-claim.md#on-fresh-seeds), in a simpler rig, gave about half the aim. None was clean from 200 km, but they are too few to prove 1 in a million.
- Where the hearers share a shade, a claim is clean only among them, and if two hear it loudly. A very deep shade can convict an honest aircraft until it has been learned. The fingerprint alone never [confirms](../docs/detection.md) an incident.
- Errors under about 80 km with no jump, such as a drag-off, need [clocks](../docs/calibration.md).
- An honest aircraft that crawls at cruise height, such as a balloon, is convicted on half the usual evidence.
- The claimed height is believed here, except in placing a suspect. Only arrival times check it. A claim with none is judged at the height that suits it best.
- A site that is under about 200 km out is usually absorbed by its cells, and not reported. Levels that are invented
  to suit the claims are not recognised. Neither can convict an aircraft by itself.
- Ducting lets many receivers hear beyond the horizon at once, and without clocks raises an unconfirmed incident if they also fit a nearer place.
- Every figure here is from simulation.
