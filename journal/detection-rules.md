# Every rule of detection, and the figures of 52931e26

The manual once listed each rule with its thresholds, which a newcomer could not read. They are kept here with their reasons, and the code has the current values.

## Method

The engine groups copies into messages, [puts them in order](../docs/ordering.md), and decodes them without
doubting any position. A run of claims with no jump in it is a *track*. An address may have two at
once, since addresses get borrowed. A track that was decoded from two aircraft's frames is dropped as
soon as another pair puts it nearer to its hearers. Evidence belongs to a track, so a jump starts again
with none. After a gap of 10 to 40 s a track has to be shown clean anew, but keeps the fingerprint's
sums and any dispute by arrival times. A jump by whole CPR zones leaves one parity of frames unchanged, so a track is not
clean while its frames pair with strays of the other parity, and ends after three of those.

| verdict | when |
| --- | --- |
| `clean` | Two receivers heard the message, and its track's evidence rules out `resolution_km`, which is 50 at most, without any one of them. Its `basis` is `timing` or [`fingerprint`](fingerprint-rules.md). One from timing also has a [vertical resolution](#altitude). With an incident open, it must be [fine enough to clear it](#clearing). |
| `suspect` | Two receivers heard it, and its track was convicted in the last 30 s and has not been cleared. A jump of which either side may be false has only one such verdict. |
| `insufficient_coverage` | Anything else, including the first second of a jump and a frame with no fix. |

An incident opens at the first `suspect`. It is `updated` once a minute, when it is [confirmed](#confidence), when the claim first
decodes, when the true position gets three times sharper, when the offset is a quarter and 1 km above the largest told, and when the spoof is [renewed](../docs/api.md).

### What convicts

No receiver decides alone. The second witness is another receiver, or another kind of evidence.

| evidence | second witness | sees | takes |
| --- | --- | --- | --- |
| Arrival times fit the old track and not the claim that jumped from it. | It holds without any one receiver. Or one message is decisive, and the jump is the second witness. | 0.7 km | 4 messages, one of them timed |
| Arrival times fit no honest place near the claim. | It holds without any one receiver. The clocks agree on another place, or other aircraft have vouched for them since the misfit began, or the ranges are 20 km apart. | 0.7 km with five clocks; else a gap of over an [echo](#echoes) | 3 messages in over 1.3 s, or any 4 if gross |
| The same, on only two clocks | An impossible jump. Or both clocks were vouched for since, neither slips over twice an hour, at most three receivers hear it, none backs the claim, and the misfit is steady and more than two echoes, a rough clock or a wrong site explain. | a gap of about 2.5 km between their ranges, if both sites are proven or it grew from nothing. Else 6 km, and up to 80 km where one was never tried in that direction. | 3 messages, and a vouching |
| Clocks that agreed on the claim have [gradually parted](#drag-offs). | A pair without any one receiver has parted too. Or only two clocks time it, and at most three receivers hear it. | 0.7 km, if no two receivers could feign it; else growth of over an echo | as it passes that |
| A jump that no aircraft could make, across up to 150 s of silence | It stays at its height, or two of the same receivers hear it on the next beat. Its hearers are not against the old place. After 12 s of silence they must favour it, and so must a thinly heard track's new hearers. | about 3 km | 4 messages |
| Frames with no lasting track, as when a claim hops or races | Five clocks put each 3 km from any reading of it. Or three receivers hear each, out of reach of the last few, at one height and one transponder's pace. | about 2 km | 8 messages and 4 s |
| A dead stop from over 75 m/s | Two clocks are against the claim. Or it lasts, and no clocks confirm it. | 0.7 km | 2.5 s, or 24 s |
| A claim in a [spot](sieges.md#zones) that several aircraft falsely claim | It jumped there, lingers above 3,000 m, or is heard elsewhere. | | 2 messages, or 4 after a jump |
| Arrival times do not fit the altitude. | The altitude made an impossible step. Or it puts four ranges further apart than an echo or 600 m, and holds for 12 s without the most damning receiver. | 3 to 4 km, near a receiver | 4 s |
| The [fingerprint](fingerprint-rules.md): who heard, and how strongly | It holds without the most damning site. | 50 to 100 km | 4 messages after a jump, else about 8 s |

Four messages outlast a bad fix of one second, even if only one receiver heard the last of them: an earlier verdict is then revised. A misfit takes 5 s if it begins suddenly on a smooth track, as a clock's fault would,
or if the address is shared. A receiver that a majority overrules is ignored on that track for 30 s.

Any three ranges meet somewhere, so only a fourth tests the clocks. If four or more all meet at another place, those that also fit the claim are just blind to the error.
If they meet nowhere, a sudden misfit of up to five receivers is no incident. A jump is tested for 12 s, even if a `clean` that is coarser than the jump comes first.

Copies that come within 2.3 s count as evidence, and may cause one revision. While a track is new or
in trouble, they are weighed as they come. Errors last, so six copies from one receiver count as about two.

No clock is trusted. Each is [calibrated](../docs/calibration.md) from other aircraft, and times only messages sent
from 10 s before they last vouched for it. From 40 s after, it is good only to kilometres, and within ten minutes it is dropped.
So an old backlog is timed only by a [second look](second-look.md). A track that arrival times disputed in the last 30 s
is clean only if they now rule out 3 km.

Errors that ranges share are not noise. The height is fitted as one unknown, and each range is doubted by
[what its clock does not know](honest-doubts.md#what-a-doubt-allows-for-as-of-06). Receivers within 30 km of each other count as one witness of those errors.
Ranges that differ by under 250 m convict only after a jump. So do those that differ by under 10 km and fit no other place either, since the clocks are then at fault.

All the ranges together must rule out 730 m round the claim, with a margin that is smaller for a [drag-off](#drag-offs). A message whose clocks are too vague to show a gross misfit does not count against it.

A resolution allows for the error to have grown since it was timed: at 40 m/s, or by as much as the claim's velocity has lately changed, or at up to 250 m/s if it hardly moves above 3,000 m.

Arrival times change ever less with distance. So they give no resolution beyond half of the distance to the hearers, and none finer than
the distance to the claim's mirror image, if the hearers stand within 2 km of a line, or 30 times their noise. A true position's radius then holds its image too. Clocks overrule the fingerprint only if two of
them would be 3 km apart at the place that it prefers.

### Echoes

Suppose that a hill hides an aircraft from one receiver, which hears only a reflection 2 µs later. Its range is then 600 m too long, for that one aircraft, and it may get so
gradually as the bearing turns. To two clocks, that is just what a drag-off looks like, and no other aircraft shows the fault.

So a small error convicts only if it has [the odds](odds-against-echoes.md) against echoes.

### Altitude

Height shows only in the ranges of receivers that look steeply up. `vertical_resolution_km` is the error of the claimed altitude that they rule out, with 1 km added for the weather. It is 2 km at best.
It is null if they rule out no flyable height, if the aircraft sends a satellite height or declares a poor position, and on late verdicts and those of the fingerprint.

### Drag-offs

For every pair among up to seven of a track's hearers, a filter follows the gap between their ranges to the claim, and a sequential test adds up its changes.
It leaves out the largest single step, and what a wrong site or a declared error would add as the lines of sight turn. A track is convicted when all of these hold:

- A gap is widening, and had clearly grown by the time that both clocks were last vouched for.
- [A filter of all its ranges](known-echoes.md#one-filter-of-all-ranges) rules out 730 m round the claim.
- There is a second witness, as in the table.
- If three receivers could have feigned it, it is thirty times likelier than their faults.

Where something else is against the claim, such as spoofed neighbours, the margin is smaller, and three clocks need no second witness. But one or two never overrule a crowd that confirms the claim to 450 m.

### Confidence

An incident is `unconfirmed` while all of its evidence has a known innocent cause, which the alert's `evidence` names. Any other evidence makes it `confirmed`, for good.

| evidence | innocent cause |
| --- | --- |
| the fingerprint alone | a duct, shaded antennas, or wrongly listed sites |
| an impossible jump alone | a second aircraft with the address, or the end of a spoof that was never seen |
| a claim in a spot, with no jump to it | an aircraft that really is there |
| arrival times, if the case needs every one of its receivers, or a site that the survey doubts | one wrong clock or site |
| arrival times, until they clearly contradict the claim without any three receivers, which takes five clocks or more; or of up to five, if the misfit began suddenly on a smooth track | a few wrong clocks or sites, or forgers |
| a false altitude with no step, unless five ranges are against it | the same |
| a jump, and arrival times that need every receiver | a correction of navigation, with one wrong clock |
| a drag-off that three receivers could feign | clocks that drift |

### Clearing

An incident is cleared by 30 s of clean verdicts. Any claim off the clean track that two receivers hear starts the 30 s again.

| during an incident, `clean` needs | because |
| --- | --- |
| a resolution of at most the latest measured offset, or 0.68 km | A type code that declares more does not raise it. |
| or, after a leap from the convicted track, at most half of the leap | The leap measures the offset that it ends. |
| and at most its distance from where the aircraft should be, by arrival times, unless it has jumped back to within 1 to 3 km of there | The spoof may only have shrunk. The aircraft should be on its last believed track, or at its claim less the jumps since. |
| no lasting misfit of arrival times | An error just under 680 m would clear it, and open it again. |

### What an honest aircraft may do

| it | and gets |
| --- | --- |
| sends a position up to 1.8 s old, and 150 m out besides | No incident. Nothing that is measured as under 680 m is called spoofing. |
| sends a pressure altitude 1,000 m out, or none | No incident |
| sends blank position fields: all zeros, all ones, or zeros but for the top five bits of the latitude | `insufficient_coverage`, with no position |
| sends a bad fix for a second or less | `insufficient_coverage`, unless it is the third running, each within 4.5 s of the last |
| declares a poor position: type code 13 (1.1 km), 14 (1.9 km), 15 (3.7 km), or 16 to 18 and 22 (10 km) | No incident up to 400 m beyond that, and no `clean` any finer. It holds for 8 s after the last such message. |
| crawls at cruise height, as a balloon does | No `clean` but from arrival times, and lower bars |

## Results

One command measures the figures of this page, and those of the [fingerprint](fingerprint-rules.md), [calibration](../docs/calibration.md), [tracks](../docs/tracks.md) and [second looks](second-look.md).
It needs a [LocaRDS recording](../docs/evaluation.md).

    python benchmarks/figures.py crowd_30_min.csv figures/ --jobs 8

This page's are of 52931e26, on seeds from 97000 that were not tuned to. The engine has had fixes since, and this run was not repeated on them. The fingerprint's and calibration's are of f5afc9b5, on seeds from 73000.
Seeds matter, so *worst* is the lowest share in 5 s; 30 s of this run and [the earlier ones](detection-against-its-aims.md).

[Evaluation](../docs/evaluation.md) defines the terms. A world has 400 receivers and 1,500 aircraft. A coast has 8, 14 or 22
receivers along 1,200 km. Times run from the first message heard that is 0.75 km out, and leave out the cluster's own [wait](../docs/performance.md).

### Against the limits

These count every episode that two or more receivers hear. Half are jumps of 1 to 200 km, a sixth drag-offs, a sixth
spoofed on entering, and the rest frozen or sent to an airport.

| case | episodes | in 5 s | in 30 s | worst | [confirmed](#confidence) | honest messages clean | median resolution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 1,919 | **94.0%** | **98.0%** | 92; 97 | 93% | 90% | 0.45 km |
| of those, with 2 hearers | 68 | 38% | 74% | 31; 73 | | | |
| with 3 | 62 | 71% | 94% | 63; 88 | | | |
| with 4 | 93 | 86% | 97% | 81; 92 | | | |
| with 5 or more | 1,696 | 97% | 99.2% | 97; 99.2 | | | |
| `coast-8` | 271 | 54% | 80% | 51; 78 | 32% | 13% | 0.81 km |
| `coast-14` | 322 | 71% | 91% | 69; 86 | 59% | 43% | 1.0 km |
| `coast-22` | 361 | 79% | 92% | 78; 92 | 72% | 70% | 0.80 km |
| `town`: 12 receivers within 4 km | 91 | 43% | 55% | 39; 50 | 59% | 8% | 50 km |
| `rounded-surveyed`: sites listed to two decimals, after 40 minutes of traffic | 961 | 93% | 98% | 92; 98 | 92% | 90% | 0.45 km |
| `careless-surveyed`: also a sixth kilometres out, and most heights wrong | 961 | 93% | 98% | 92; 98 | 91% | 90% | 0.45 km |

The median is 1.7 s in `everyday`. No detector that waits out a glitch can have one under 1.6 s.
In `everyday` an alert's true position is 17 m out at the median, and 99.7% are inside their radius.

### By attack

| attack | case | episodes | in 5 s | in 30 s | worst |
| --- | --- | --- | --- | --- | --- |
| a jump of 5 km or more | `everyday` | 759 | 98% | 99.6% | 97; 99.6 |
| the same, with every clock useless and 20 minutes of training | `no-clocks` | 125 | 89% | 98% | 88; 97 |
| altitude 6 km out | `altitude` | 316 | 53% | 75% | 51; 72 |
| every aircraft within 400 km of a coast circles one airport, for 48 minutes | `siege` | 271 | 81% | 96% | 61; 93 |
| 90% of a small network is 3 km out by one offset, from a cold start | `shifted-3km` | 373 | 70% | 90% | 58; 87 |
| 300 aircraft are sent to one airport as 15% of receivers drop out | `jamming` | 290 | 94% | 95% | 90; 94 |
| the same, as a drag-off | `jamming-drag` | 819 | 85% | 93% | 70; 89 |

In `no-clocks`, 82% of honest messages are clean, to 50 km. No jump of 2 km or less is alerted.

### Under faults

The first three have 300 receivers, and 464 gross spoofs. Each has only two schedules of faults, so its shares vary widely.

| case | what happens | in 5 s | in 30 s | worst | honest messages clean |
| --- | --- | --- | --- | --- | --- |
| `outages` | About once a minute all frames stop for 6 to 30 s. Half of the time the clocks are forgotten too. | 63% | 97% | 59; 97 | 80% |
| `dead-calibrators` | No clock or radio is published after the first 40 s. | 91% | 97% | 91; 97 | 83% |
| `stalls` | A third to all of the feeds stall for 4 to 130 s, and then catch up. | 74% | 88% | 50; 68 | 72% |
| `lagging-shard` | Half of the aircraft are judged up to 80 s late, against the newest model. | | | | 74% |

### False incidents

Honest worlds have lag, multipath, dropped samples, restarts and misplaced sites. Aircraft also lose their fix, glitch or drift on inertial navigation.

| case | flight-hours | false incidents |
| --- | --- | --- |
| `honest` | 739 | 0 |
| `sick`: restarts, clock jumps, gain steps and liars | 690 | 0 |
| `poor-thin` and `poor-coast`: few copies, careless sites and sick receivers | 2,121 | 1, unconfirmed, in `poor-coast` |
| the honest flights of all the cases above | 4,870 | 0 |
| **together** | **8,420** | **1**: about 0.6 per 1,000 hours at most, at 95% confidence |
| `forgers`: three neighbours forge timestamps to frame and invent aircraft | 1,022 | 2, unconfirmed |

Worlds with echoes, slipping counters and poor sites are harder, and `benchmarks/unkind.py` counts them: see [the journal](echoes.md).
In none of the table's worlds was a message 100 km out clean. Nor was any clean beyond its resolution, but for 0.2% of those with a false altitude.

### Real data

These spoofs were [added to 30 minutes of real receptions](../docs/evaluation.md) from LocaRDS, whose clocks are GPS. Each seed spoofs the same flights in another way.
Seeds 97000 to 97319 had no false incident.
Of all 1,920 spoofs, 54 opened an incident only as they ended, and each of those opened unconfirmed.

| well heard | spoofs | in 5 s | in 30 s | worst |
| --- | --- | --- | --- | --- |
| a jump of 2 km | 479 | 93.5% | 96.2% | 93.5; 95.9 |
| dragged at 40 m/s | 425 | 61.9% | 89.6% | 61; 88 |
| 200 km out on entering | 449 | 75.5% | 91.5% | 73.7; 90.2 |

## Limits

- Every spoof is simulated, and most receptions are too. A [second simulator](second-simulator.md)
  found worlds where the fingerprint alone does worse.
- An error under 680 m is not alerted, nor one that the type code declares. A larger one is, whatever its cause:
  Skywatch cannot tell spoofing from poor navigation. The error is estimated, so the last 50 m are [a matter of odds](drag-offs.md#on-real-timing).
- Without clocks, the rule that nothing 100 km out is clean is a matter of odds, not a certainty.
  See the [fingerprint's limits](fingerprint-rules.md).
- Without clocks, an impossible jump does not say which side was false. So the end of a spoof that was never alerted
  opens an unconfirmed incident. The alert says that either may be false, its radius covers both, and the messages after it are `insufficient_coverage`. An incident under 50 km then closes only when the
  aircraft goes unheard, since nothing is fine enough to clear it.
- Two aircraft that share an address can be decoded far away for a few messages, which are
  `insufficient_coverage`. Three or more take turns on the two tracks, and most of their messages are. Without clocks only a gross spoof is seen on a shared
  address, and two thinly heard aircraft at one height can get an unconfirmed incident.
- The first frame after a jump by whole CPR zones may have the very bytes of the honest one. It is `clean`, at the true position.
- Without clocks, a claim whose altitude hops as well as its place is not alerted. An incident is never cleared if the
  aircraft's course is unknown, as when it entered spoofed.
- Without clocks, two feeders that go on reporting the true position can hide a jump that only two others hear, until they are set aside.
- Without clocks, an aircraft that is heard through a duct, far beyond the horizon, gets an unconfirmed incident if its hearers also fit a nearer place.
- A false altitude can be `clean`, within its `vertical_resolution_km`. It is alerted only near a receiver, and seldom unless it began with a step. A GNSS height
  (type codes 20 to 22) is not checked, since its scale is disputed. After an impossible step of either, nothing is `clean` for two minutes, unless the step is undone or borne out.
- A `clean` from arrival times needs four calibrated receivers within a few seconds.
- Receivers that forge timestamps can frame an aircraft unless more honest ones time it too. So one forger can frame an
  aircraft that only one other clock times, if at most three receivers hear it. If its navigation steps by over 680 m, one forger can frame it unless two honest clocks see the step.
  Such incidents are [unconfirmed](bugs/forgers-frame-aircraft.md), with up to three forgers.
- An aircraft that enters spoofed, among receivers that hear no other traffic, meets no clocks. Only the fingerprint can alert it.
- An error of a kilometre or two that only two clocks see may not be alerted, since an [echo](#echoes) would look the same.
- A drag-off that only one receiver can see is not alerted while two others time the aircraft, as with a town and one far receiver.
- A sick receiver is not always quarantined within 2 s: [most clock faults](clock-solver.md#sick-receivers)
  are, and a little over half of gain steps.
