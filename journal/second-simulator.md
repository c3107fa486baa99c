# A second simulator

The detector was tuned on the repository's simulator, so its figures could rest on choices that the
two happen to share. We wrote a second simulator and grader from the physics, without reading
the first, and ran `skywatch score` on its recordings. **It was a throwaway and is not in the
repository, so the figures here cannot be rerun.** Each fault that it found has a test that can.

## What differed

About 75 worlds, most of 110 receivers, 220 aircraft and 3 minutes, all from a cold start but two.
We varied the Earth's shape and the speed of light; barometric offsets, latency, poor navigators and
wild positions; type codes and parity; timestamp noise, and clocks rough from 1 µs to 0.3 s; batched
against independent delays; path loss, ranges of 80 to 600 km and their edges; 4 to 119 copies a
message; the antimeridian and 84° N; liars, misplaced sites, clock and gain faults, and jamming.

## What it found

| world | cause | before | after |
| --- | --- | --- | --- |
| No clocks, ranges of 100-200 km (two worlds) | Learning explained the short range by calling every transponder weak. A false claim could then pass as a strong one. | 261 clean verdicts 200 km out; 47 of 63 spoofs with no jump caught | none; 61 of 63 |
| Half the receivers without clocks, each copy delayed by 0-2 s | A late copy looked like a repeated position while later messages waited. A cap on each feed's learned spread let its earliest copy date the message. | 20,957 messages with two `seq`s; 6 of 39 jumps alerted in 5 s | 205; 24 of 39 |
| 3 wild positions in 1,000 | Two unrelated wild positions in a row counted as a jump. | 2 false incidents | none |
| A saved model, and feeds with other delays | The old delays were trusted. | 93 messages out of order | 2 |
| 5% mistimed copies | One of them raised a 1 km incident's offset to 1.85 km, so coarse verdicts closed it. | 1 closed while spoofed | none |

We guessed that jittery feeds slowed gross jumps (8 s against 2.5 s) because their messages were set
aside as hurried. Exempting them gained under a second and weakened the guard against backlogs, so
we dropped it. The delay fell to 3.5 s with the other changes of the same hour; we did not isolate which.

## On fresh seeds, after the first four fixes

| | four worlds with clocks | five without |
| --- | --- | --- |
| jumps alerted in 5 s (without clocks: gross ones, in 10 s) | 239 of 239 | 211 of 215 |
| no jump to see, alerted in 30 s | 97 of 97 | 220 of 233 |
| well-covered honest messages clean, after the first minute | 99.9% or more | 95.5-98.7% |
| true position inside its radius | 99% or more | 86-98% |
| false incidents; clean verdicts 100 km or more out | 0; 0 | 0; 0 |

These worlds hold about 50 honest flight-hours, which says nothing about 1 false incident in 1,000.

## What still missed

The first of these led to [new bars](fingerprint-thresholds.md) for the fingerprint.

- **Without clocks, a 200 km spoof with no jump** is caught 79-100% of the time on the fresh seeds,
  75% in a world of long ranges and shallow path loss, and 4 times in 13 with 15% of sites misplaced
  and 10% liars. The misses read `insufficient_coverage`, with one exception: among sites up to
  3,000 m high, one was clean for 52 messages.
- **Order needs clocks or steady feeds.** With no clocks and each copy delayed by 0-2 s, about 1% of
  messages are out of order. If half the aircraft also update their position only once a second, and
  delays are milder, 4% get no `seq` and 5% get two.
- **An honest navigator 600-700 m out** is called spoofed, since the least error called so is 620 m.
- **A spherical Earth** gave 29 false incidents among 220 aircraft. Its ranges are up to 0.3% off,
  about a kilometre. The real Earth is no sphere, so we left it; but nothing in the detector notices
  that a tenth of all traffic misfits in the same way.
