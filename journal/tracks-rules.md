# The rules of tracking, and its earlier figures

These were in the manual. The radii are from before they held [errors that no frame shows](bugs/sick-clock-misplaces-tracks.md).

## How it works

| step | rule |
| --- | --- |
| frames | Copies with the same bytes are one frame if their calibrated times are as close as light allows. The first 10 copies count, and come within 2 s. A suspect is tracked from its position messages, and an aircraft with no fix from all its frames. |
| starting | A frame with three hearers starts a filter at each place that fits. There can be two. The radius holds both until another hearer rules one out, and again once the two have come close. |
| following | Each frame with two hearers or more moves a filter for steady flight and one for turns, which are weighed against each other. Of five copies or more, a mistimed one is left out. A frame that does not fit is refused, and four in a row end the track, as do 20 s with none. |
| sick clocks | A frame that does not fit blames each clock that could alone be the cause. One that is blamed twice is doubted by as much as it would have to be out, for a minute or until other frames bear it out. So the radius grows if the hearers cannot tell which clock is wrong. |
| height | It follows the pressure altitude, with an unknown offset for the weather. With no altitude, one proved false, or a low one that has never changed, it is found from arrival times. Three hearers cannot tell it, so the radius then holds the place at every height. A suspect's always allows for a false altitude. |
| radius | It allows for the filter's own doubt, for errors of clocks and sites that do not average out, for any one range being out by as much as the others leave possible, and for a mirror image if the hearers stand in line and nothing else has shown its side. No point is sent with a radius over 2.8 km. |

A suspect verdict takes its true position from the same filter, at its own `time`, and so does its alert. Where the
filter has no place, a much vaguer one, or one that must be another aircraft's, the evidence that convicted it gives
the place: one message's arrival times, the track that it jumped from, or the [fingerprint](fingerprint-rules.md).
A place from the old track is no surer than that track was shown to be: without clocks, 50 km if it was `clean`, and otherwise up to 100.

The filters are a part of the engine's state. So a standby carries every track on, and verdicts replay to the bit.

## Accuracy

`python benchmarks/tracks.py` strikes 300 aircraft for three minutes, as 15% of the receivers drop out. Two aircraft in five are
turning, sites are as typed, and clocks are learned from nothing. Time is cut into windows of 5 s. *Hearers* are the most receivers
with a working counter that heard one frame of the window. Figures are for 3; 4; 5 or more hearers, at d2943130 on seeds 73000 to 73002, which were not used in tuning.

| case | windows with a point, % | 95% error, m | inside the radius | median radius, m |
| --- | --- | --- | --- | --- |
| `no-fix` | 91; 97; 99.9 | 287; 133; 52 | 100.0% | 285; 211; 92 |
| `spoofed`, at ed8e1533 | 92; 99.9; 99.9 | 182; 101; 45 | 100.0% | 360; 258; 140 |
| `reduced`: no fix, on readsb's reduced feed | 92; 97; 99.9 | 278; 122; 51 | 100.0% | 279; 205; 94 |
| `coast`: 30 aircraft, 14 receivers | 52; 98; 100 | 539; 234; 124 | 100.0% | 513; 362; 244 |
| `coast`, on seeds 7000 to 7002 | 66; 97; 100 | 453; 258; 308 | 100; 99.4; 95.1% | 360; 296; 253 |
| `coast`, on 73009, a hard world | 20; 96; 100 | 344; 389; 332 | 100; 99.4; 100% | 506; 468; 457 |
| `--real`: real arrival times, at f5afc9b5 | 41; 66; 93 | 216; 201; 100 | 99.9% | 396; 326; 170 |

In `no-fix`, 88; 97; 99.9% of the points have a velocity, whose 95% error is 26; 21; 13 m/s. Worlds differ there too: in those used for
tuning, as of 7e979667, as few as 73; 95; 99% of windows had a point, and errors reached 750; 480; 150 m.

The real recording is 30 minutes of 27 aircraft from LocaRDS. Three at a time lose their claims after their first 20 messages, and
errors are against those claims. It is a thin sample, with gaps in its tracks.

## Cost

Cores of the whole cluster in `skywatch bench peak`, over 45 s of attack. Each figure is one run, as of 48b48440, on 4 cores of a busy AMD EPYC machine.

| | cores | over no attack |
| --- | --- | --- |
| no attack | 2.09, 2.13 | |
| 1,000 aircraft spoofed | 2.35, 2.41 | 13% in both pairs |
| 1,000 with no fix | 2.22 | 5% |

The verdicts' p99 was under 2.1 s in every run. With no attack, the cost is less than the noise between runs. Timed by itself, looking for aircraft with no fix takes 0.007 cores in
each of the two engines and 0.001 in the dispatcher, which is under 1%.

