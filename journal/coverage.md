# Where the network is blind

**Problem.** With 61 of 400 receivers silenced there was no alarm, and unheard airspace looked like covered airspace. The console hatched cells whose verdicts were mostly insufficient,
which needs aircraft to be heard there. That hatching is gone.

**Foretell, and then check.** The model already has each receiver's chance of hearing each bearing, elevation and range, and its clock's error. From those come the chance of two hearers, of four clocks, and the
blur of their fix without the best one. [The manual](../docs/coverage.md#the-map) has the result on fresh seeds. These are on seeds 1 and 2: messages sent where covered, and of those, clean as finely as mapped.

| chance asked for; resolution | `everyday` | `coast` | `warm-city` |
| --- | --- | --- | --- |
| 0.85; 500 m + 4 sigma | 79%; 93% | 15%; 72% | 30%; 99% |
| 0.95; the same | 62%; 94% | 0 | 26%; 99% |
| 0.98; the same | 34%; 97% | 0 | 22%; 99% |
| 0.95; 600 m + 10 sigma | 62%; 95% | 0 | 17%; 99% |

We took 0.9, and 600 m + 8 sigma. Asking for more gives up much airspace for little.

**Wrong guess: the fingerprint.** f107d084 called a cell covered to 50 km if nine receivers would hear it. With no clocks only 42 to 49% of the messages there were clean. More hearers hardly help:
41% at 2 to 6, and 55% at 22. Those worlds had four minutes of learning, and a trained network was not tried. Such cells are now thin.

**Where it runs.** Only the last was built.

| place | against it |
| --- | --- |
| each gateway | Each would hold the whole model, and do the same work beside its streams. |
| the learner | It gives way for up to 20 s, and its standby is cold. |
| **the calibrator** | It takes a thread there. The standby calls the roll too, so a takeover knows who was listening. |

**Who is listening.** The engine's spans of listening need frames, so every receiver under an empty sky would have gone blind each night. The ingest nodes' reports also say who is connected and idle.
Such a receiver counts until it is [shown to be deaf](#who-is-deaf).

**What is lost.** Comparing each map with the last would also fire when learning lowers an optimistic first guess. So a cell is lost if it is blind now, and would be well heard under the *same* model
by those who listened in the last hour. That needs no state for each cell, and no timer against flicker.

**Privacy.** The middle of one receiver's disc is its home, and two maps from before and after it stops would show that disc even in a crowd. Hiding small counts cannot prevent that. Rounding the sites first does,
and a test moves every site within its square and gets the same map. All the figures include that rounding.

**Cost,** with 60,000 receivers and 121,000 cells, on one core of a busy machine.

| work | takes |
| --- | --- |
| grading every cell, as f107d084 did each round | 1.26 s |
| grading those near a change, and a sixth of the rest: with 10; 100; 1,000 changes | 0.33; 0.42; 0.86 s |
| finding gaps for 210 operators, ten of them worldwide: first; then; with every receiver gone | 2.1; 0.10; 4.7 s, in a thread |
| a worldwide answer: JSON; GeoJSON, first and then | 0.09 s for 2 MB; 2.2 and 0.5 s for 51 MB |
| the longest pause of that gateway's event loop meanwhile | 0.01 s; 0.10 s |
| redrawing that in Chromium | 0.1 to 0.4 s |

On a cluster of 60 receivers, the console alarmed 12.5 and 15.5 s after their feeder was killed, in two runs.

## Who is deaf

**Problem.** Receivers that fell silent but stayed connected left half of their gap drawn as heard. Each counted until an aircraft came within 120 km, and an outage hides its own aircraft.

**Rule.** The model that draws the map also says how likely a working receiver is to hear none of the aircraft of the last 15 s. Under one in ten, it is deaf. So are those within 300 km that last sent
within a round of it. This is the share of the lost airspace that the map showed after a minute, for a patch of 15% of the receivers, on seeds 1 and 2.

| rule | 600 aircraft | 120 | 15 |
| --- | --- | --- | --- |
| an aircraft within 120 km | 84%, 96% | 39%, 75% | 0, 3% |
| by the model, under 0.1 | 98%, 100% | 83%, 99% | 3%, 25% |
| by the model, under 0.3 | 100%, 100% | 87%, 99% | 9%, 50% |
| under 0.1, and those that fell silent with it | 100%, 100% | 100%, 100% | 66%, 98% |
| under 0.03, likewise | 100%, 100% | 100%, 100% | 66%, 94% |

The model alone gains little at night, since two receivers that still count at the edge cover a wide patch. We first took 0.03 as the more careful. But an untaught model is never that sure, so one aircraft
straight overhead would have shown nothing, and a test caught that.

On fresh seeds (`python -m benchmarks.silent_receivers --seeds 9401 9402 9403`, with the rest of d751e578), after 25 s. Each cell is before; after.

| aircraft | in one patch | a third in a patch | false alarms, and hours |
| --- | --- | --- | --- |
| 600 | 48%; 100% | 65%; 99% | 0; 0 in 0.25 |
| 120 | 19%; 100% | 23%; 98% | 0; 0 in 0.4 |
| 15 | 4%; 79% | 13%; 87% | 0; 0 in 1.5 |
| 4 | 0; 10% | 0; 2% | 0; 0 in 3 |

With four aircraft most receivers were already idle, and nothing that they send changes when they go deaf. A scattered outage still opens about two gaps, as it does when its receivers are unplugged.

**Cost.** A round of 60,000 receivers took 0.04 s, and now takes 0.02 s, or 0.19 s if half of them are silent and not yet known to be deaf.

## As built in 0.6

A receiver counts if it has sent a live ADS-B frame in the last 10 s, and is not deaf, misplaced or set aside.
Other frames show nothing, since noise can pass for them. One that is connected and silent may have an empty sky, so it counts until there are aircraft above
4,000 m of which it would hear one nine times in ten. Then it stops counting, and so do those within about 300 km that fell silent when it did.
A spoofed or jammed aircraft counts where the crowd puts it.

### Measured

`benchmarks/coverage_map.py --seeds 73000 73001 73002` holds each map against the messages sent in the next 5 s, heard or
not. Each world starts with no model, and later 15% of its receivers fall silent. The first minute, and the 20 s after that silence, are left out.
These are of f5afc9b5, and each seed has the same weight.

| world | sent where covered | of those, clean as finely as mapped | where thin | clean | where blind or lost | clean |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 80% | 93% | 16% | 72% | 4% | 4% |
| `dense` | 96% | 97% | 4% | 74% | 1% | 1% |
| `rounded` | 80% | 94% | 16% | 72% | 4% | 4% |
| `warm-city` | 49% | 99.7% | 34% | 66% | 18% | 7% |
| `coast` | 10% | 89% | 65% | 54% | 24% | 3% |
| `no-clocks` | 0 | | 96% | 58% | 4% | 3% |
| `town` | 0 | | 60% | 3% | 40% | 0 |

On seeds 7301 to 7303, as of a054075c, 84% of the coast's covered messages were clean as finely as mapped.

One cell in the 21 worlds was lost before the silence. Where any was lost after it, the first came in 13 to 15 s.

With 60,000 receivers and 121,000 cells (`--cost 60000`, as of a054075c), a map is 85 kB. It takes 0.4 s of one core if 100 receivers
have come or gone since the last, and 2.4 s more after an enrolment. No verdict waits for it.
