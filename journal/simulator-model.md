# What the simulator models, and how its worlds are graded

These tables were in the manual. They are the assumptions behind every simulated figure.

## Scenarios

| name | receivers | aircraft | what happens |
| --- | --- | --- | --- |
| `honest` | 400 | 1,500 | nothing but everyday faults |
| `mixed` | 400 | 1,500 | after two quiet minutes, 45 attacks a minute of every kind |
| `jamming` | 400 | 1,500 | 300 aircraft are sent to one far airport as 15% of receivers drop out |
| `no-fix`, `jamming-mixed` | 400 | 1,500 | the same, but all 300 lose their fix instead, or 200 do and 100 are spoofed |
| `look-alikes` | 120 | 450 | no interference, but lone GPS failures, poor old transponders, and aircraft and formations that switch ADS-B off |
| `sources` | 120 | 450 | the same, with a jammer that stops and resumes, a beamed one that is on from the start, and a spoofer |
| `everyday` | 400 | 1,500 | half jumps, a sixth drags, a sixth spoofed on entering, and the rest frozen or at an airport; a few mishaps |
| `rounded`, `batched` | 400 | 1,500 | `everyday`, with every site listed to two decimals, or every decoder flushing each half second |
| `careless` | 400 | 1,500 | `rounded`, with a sixth of the sites kilometres out, and three quarters of the heights wrong |
| `town` | 12 | 100 | the attacks of `everyday` for 20 minutes, heard only from one town 4 km wide |
| `warm-city` | 30 | 100 | the same from a city 60 km wide, with pressure altitudes 7.5% below true heights |
| `mishaps` | 400 | 1,500 | no attack, but each aircraft loses its fix, drifts on inertial navigation or glitches three times an hour |
| `coast` | 14 | 160 | the attacks of `everyday` along 1,200 km of coast, for half an hour |
| `siege` | 14 | 160 | on that coast, every aircraft within 400 km circles one airport for 48 minutes |
| `shifted` | 60 | 200 | nine aircraft in ten are 3 km out by one offset, from the first second |
| `forgers` | 100 | 400 | three neighbouring receivers forge timestamps, to frame aircraft and to invent them |
| `sick` | 400 | 1,500 | 1,000 restarts, clock jumps and gain steps in 12 minutes; 3% liars, 5% misplaced, a few moving or merged |
| `peak` | 4,000 | 18,000 | about 200,000 receptions/s, a tenth from a hub of 900 aircraft and 300 receivers; attacks as in `mixed` |
| `hub` | 4,000 | 18,000 | the same, with a hub that makes a third of the traffic |
| `growth` | 50,000 | 30,000 | about 2,000,000 receptions/s, and hundreds of copies a message at the hub |
| `world` | 60,000 | 30,000 | about 3,000,000 receptions/s among 18,000,000 frames. Five hubs have 115 to 300 copies a message, and one operator's region is the world |
| `demo` | 60 | 150 | an attack every 20 s. `skywatch demo` adds a jammer after 45 s |

`--set NAME=VALUE` changes any field of [`Scenario`](../src/skywatch/testbed/simulator/scenario.py). The
usual ones:

| field | default | meaning |
| --- | --- | --- |
| `world_seed` | 0 | the terrain, airports and receivers. `--seed` changes only traffic, clock offsets and faults, so a model trained on one run fits another |
| `duration_s`, `receivers`, `aircraft` | 600, 400, 1,500 | |
| `copies` | 6 | the mean number of copies of a message; the world's area is set to give it |
| `reliability` | 0.55 | the chance of escaping garbling; 0.97 gives a few reliable receivers, and 0.3 many unreliable ones |
| `other_frames` | 6 | frames of other kinds for each position; 0 in `peak`, `hub` and `growth`, and 5 in `world` |
| `fading_db` | 4 | one sigma of all fading together |
| `clocks` | `real` | or `missing`, `random`, `rough`, or `useless` for a mixture of those three |
| `timestamp_noise`, `clock_wander` | 1, 1 | times the usual |
| `hardships` | none | any of `slips`, `warming`, `echoes` and `sites`, as in `--set 'hardships=["echoes"]'`. [Each world draws their rates](../src/skywatch/testbed/simulator/hardships.py). |
| `liars`, `misplaced`, `moving`, `merged`, `gps_clocks` | 0, 0.03, 0, 0, 0.08 | shares of the receivers |
| `swapped` | 0 | the share of receivers, from the north, listed with latitude and longitude swapped |
| `rounded`, `batched` | 0, 0 | shares of the receivers: listed to two decimals; made to flush each half second |
| `vague`, `wrong_heights` | 0, 0 | shares of the receivers: listed 1 to 10 km out; with a height in feet, above the ground, or 0 |
| `town_km` | 0 | if set, all receivers stand in a square this wide, under 600 km of traffic |
| `warm_air` | 0 | the share of their height by which pressure altitudes are too low |
| `counter_hz` | 12,000,000 | the rate of every counter |
| `mishaps_per_hour`, `mishaps` | 0, `[1,2,3]` | for each aircraft: lost fixes, declared inertial errors and glitches |
| `jamming` | | such as `{"aircraft":50,"no_fix":0.8,"dropout":0}`: of the aircraft nearest the centre, that share lose their fix, and the rest are spoofed |
| `sources` | | [jammers and spoofers on the ground](#jammers-and-spoofers-on-the-ground) |
| `gps_failures_per_hour`, `switch_offs_per_hour` | 0, 0 | for each aircraft: it loses its fix or is degraded; it sends nothing but Mode S replies. Each lasts from 20 s to an hour |
| `formations` | 0 | groups of three to eight aircraft that fly together, and switch ADS-B off within 3 s of one another |
| `poor_transponders` | 0 | the share of flights whose NIC is always under 7, or whose NACp is always under 8 |
| `turning` | 0 | the share of flights that bank by 25° for 40 s of each minute, left and right in turn |
| `broken_gps` | 0 | the share of flights that never have a fix |
| `losses` | `[1,1,1,1,2,3]` | what a flight with no fix may send in place of positions: 1 type code 0, 2 blank fields, 3 nothing |
| `all_frames` | false | every aircraft sends its own other frames, as one with no fix does. Only then does an aircraft with a fix give its NACp |
| `reduce_s` | 0 | readsb's reduced feed: of those frames, one of a kind and aircraft in each such interval, of up to 1 s |
| `siege` | | such as `{"radius_km":400,"share":0.9}`: a spoofer that stays on |
| `twins` | 0.002 | the share of flights that borrow another's address |
| `slow_fixes` | 0.05 | the share of flights whose position changes once a second, so that they often send equal bytes twice |
| `sites` | | a LocaRDS `sensors.csv`, for real sites |
| `routes`, `spoofed_flight` | | gzipped JSON from the `traffic` library, for real trajectories; set `centre=[LAT,LON]` near them |

## What it models

| part | model |
| --- | --- |
| traffic | Airliners climb, turn, hold and land between airports of uneven size. Light aircraft and helicopters fly low and slow, and some hover. |
| honest errors | GNSS error of 2 to 70 m, stale positions up to 1.2 s old, and barometric altitude that is hundreds of metres out. |
| mishaps | A lost fix sends type code 18 with zeros for 2 to 20 s. An inertial error of 0.5 to 4 km lasts minutes, under type codes 14 to 18. A glitch is 1 to 300 km out for up to a second. |
| no fix | Each second such an aircraft sends 2 velocities, 1 all-call reply, 0.8 target states, 0.6 statuses and 0.2 identifications. Each is timed and heard as a position is, and repeats its bytes in steady flight. |
| attacks | Fixed offsets of 1 to 200 km, circling a far airport, a frozen position, and drag-off at 10 to 40 m/s. An altitude alone may be false. Any may carry another type code, follow a silence, or be under way when the aircraft is first heard. |
| path | Free-space loss, a 4/3 Earth, a skyline and an antenna pattern for each receiver, and a null overhead. Weak messages are not decoded, and very strong ones overload the radio. |
| fading | Parts that last minutes and seconds, and a gap between the top and bottom antennas. One path in eight is three times rougher than the rest. |
| garbling | Random loss that favours the stronger signal, and collisions between positions. |
| levels | An offset and a compression for each receiver, autogain, one-byte steps and clipping. |
| clocks | Two populations of drift, smooth wander, 80 ns of noise, multipath, mistimed frames, lost USB blocks and restarts. |
| feeds | 55 ms sample blocks, flushes every 50 to 500 ms, network delay, and stalls of up to 14 s. |
| liars | Half replay what they heard up to a minute ago. Half report aircraft that they cannot hear, and positions that nobody sent. |
| forgers | Every 10 s they pick a flight near them, and either time it as if it were 8 km away, or report one that does not exist. They are honest about the rest. |

It leaves out ducting, banking, wind, surface traffic, and attackers who transmit false ADS-B from the
ground. Terrain blocks by direction and elevation only. Unless an aircraft has no fix or `all_frames`
is set, its other frames are made up at each receiver. Velocity and identification frames are then the
aircraft's own; seven spoofed aircraft in ten send the velocity of the false track. Frames of other
kinds are well formed but mean nothing.

## Jammers and spoofers on the ground

This puts a jammer 100 km east of the world's centre, with a beam to the north, from the second minute to the fifth:

    skywatch simulate look-alikes --out world --set \
        'sources=[{"east_km":100,"reach_km":250,"beam_deg":60,"bearing_deg":0,"on_s":[[60,300]]}]'

`reach_km` is the range at which a typical receiver in plain view loses its fix. A source with an `attack`, such as `{"kind":1,"size":20}`, is a spoofer.
It takes in seven of every ten victims, and the others lose their fix. [`Source`](../src/skywatch/testbed/simulator/scenario.py) lists every field.

| part | model |
| --- | --- |
| path | Free-space loss, a rippled antenna, and a beam with side lobes. Hills and the radio horizon cast a shadow with a knife edge's loss. The powers of several sources add. |
| airframe | The belly hides a source below it by 5 to 20 dB, and each side differs by a few. The level fades by 1.5 dB over a minute. |
| receivers | They differ by 4 dB, and one in ten coasts on inertial navigation and shows nothing. The others hold their fix for up to 3 s. |
| degrading | Half of them give a poor NIC, a poor NACp or both, from 1 to 6 dB before the loss. |
| recovery | It needs a level 2 to 8 dB lower. Then 70% take about 25 s, 18% take about five minutes, and 12% never recover. |

The receivers' figures are assumptions, since we know of no recording with a known source.

### Judging area events and spells

    python benchmarks/interference.py worlds inland look-alikes --seeds 1000 1099 --faults

This draws a world for each seed, scores it, and compares `area_events.parquet` and `spells.parquet` with the truth. An `inland` world has one to three sources
in ten minutes of `look-alikes`, and a `coast` has one. A quarter are spoofers, a quarter are beamed, half stop, and 15% are on from the start.
A world takes about 30 s of one core. The engine's output is kept in `worlds`, so a second run only dispatches it again.

| term | meaning |
| --- | --- |
| well heard | Its frames have three copies on average, over 5 s. |
| victim | An aircraft that a source spoofed, degraded or left without a fix. It counts as degraded only if it was heard before. |
| due an event | Five well-heard victims are struck at once. A source that resumes may be due again, and must pass each time. |
| a source's event | It holds two of the source's victims and is mostly that source's, or it holds a quarter of them, and at least three. One that was announced and then merged still counts. |
| clean traffic between | A gap of 50 km parts the places where 95% of each source's victims were struck. Five well-heard aircraft above 6 km are in it, and three quarters of those there are unharmed. |
| false event | Under half of its aircraft are victims. |

`python benchmarks/degraded.py worlds/*.world` judges the engine's listings of degraded aircraft in the same worlds.

## Against real receivers

`python benchmarks/realism.py` prints this. Real signal figures are from 7,151 LocaRDS receptions
and from one receiver near Helsinki. Real clock figures are from 204 clocks fitted in the OpenSky
localisation competition.

| | simulated | real |
| --- | --- | --- |
| range, median and 95th percentile | 175, 368 km | 127, 236 km (LocaRDS); 57, 265 km (Helsinki) |
| slope of signal, a decade of range | -10.6 dB | -7.1; -9.9 dB |
| residual, one sigma | 3.6 dB | 3.3; 4.4 dB |
| its excess kurtosis | 0.8 | 4.4 |
| its correlation at 0.5, 1, 5, 30 and 120 s | 0.39, 0.95, 0.75, 0.48, 0.32 | 0.37, 0.92, 0.55, 0.41, 0.25 |
| median change between neighbouring messages | 2.9 dB | 3.5 dB |
| correlation of server delay with range | 0.01 | -0.06 |
| drift, median and 90th percentile | 1.4, 48 ppm | 1.4, 55 ppm |
| error of a straight line 10 s ahead, the same | 2, 11 ns | 3, 48 ns |
| 60 s ahead | 60, 353 ns | 64, 430 ns |

So the simulator is kinder than reality in the tails of signal strength and in the short-term wander
of poor clocks. The detection benchmark also runs with 7.5 dB of fading, and with three times the
wander.

## Feeding a cluster

    skywatch simulate peak --out world --world-only
    skywatch up --dir cluster --receivers world/receivers.csv --operators world/operators.geojson
    skywatch simulate peak --out world --feed HOST:PORT --feed HOST:PORT --feed HOST:PORT

Each receiver has its own Beast connection and writes at its own flush times, however slow the
server is. The command ends by saying how far behind time it fell, and what it dropped. Each
connection behaves as readsb 3.16 does, and resends nothing:

| when | it |
| --- | --- |
| it fails | dials the other of its two addresses, for up to 5 s |
| dials fail | waits twice as long each time, from 0.23 to 15 s |
| its 16 KiB send buffer is full | drops every chunk, and every other one for 2 s more, but stays connected |
| it has sent nothing for 5 s | hangs up, once it is 15 s old |

To share the load between processes or machines, give each `--part I N`, its own `--out`, and the
same `--start`. The parts together send exactly the frames of the whole. A part's truth counts only
its own copies; for the whole truth, run once more with that `--start` and without `--feed`.

The UUIDs follow from `world_seed`. Never use them in a cluster that others can reach.

## Terms

| term | meaning |
| --- | --- |
| well covered | The message has three copies, and its aircraft has had 40 in the last 5 s. Liars' copies do not count. |
| time to alert | From the first message that is 0.75 km out to the `opened` alert. An attack with no jump to see (drag-off, frozen, entering, or after a silence) is timed from its first message that is also well covered. An earlier alert counts as 0 s. An alert after the attack has ended is a miss. |
| all episodes, hearers | Every attack that two or more receivers heard, timed from the first message that anyone heard 0.75 km out. Its hearers are the most copies of one message in the next 30 s. One row leaves out aircraft whose type code allows that error, for which it is no episode. |
| heard, found | Attacks that some receiver heard while they were 0.75 km out, and the share of them alerted. |
| gross | An offset of 200 km or more, or a far airport. |
| honest | Sent before any attack on that flight. Shares of clean verdicts leave out the run's quiet start, in which the model is learned, and count the last revision. |
| flight-hours | The time for which honest aircraft were heard, less gaps of 10 s or more. The quiet start counts. |
| false incident | One opened outside an attack on that address and the 30 s after it. The upper bound is one-sided Poisson. |
| confirmed | The share of true incidents that any alert called `confirmed`. A false incident counts whatever its confidence. |
| honest suspect, false clean | A message counts if any revision says so. |
| jamming area events | Distinct `area_event` IDs among jammed aircraft. One for each run is right. |
| one witness | No second receiver has reported the aircraft in the last 10 s. |
| own seq | The share of heard messages whose verdict has a `seq`. The others have a late verdict, or count under "no verdict". A duplicate seq is a second one for the same message. |
| order error | An aircraft's next `seq` is for an earlier message. Shared addresses and repeated bytes are left out. |
| wait | From the true time of sending to `issued`, for messages whose first copy came within 2 s. |
| quarantine | From a fault, or the end of a restart, until a model sets the receiver aside, and until one uses it again. It counts receivers with ten copies a second that then behave for 70 s, and gain steps of 3 dB or more. Only the benchmark measures it, since verdicts do not show it. |

Verdicts are paired with messages by their bytes and time, so a live run's can be graded too. From
Python, pass Arrow tables to `skywatch.testbed.evaluation.grade.grade`. If they have a `received` column,
waits run until then.

## The detection benchmark

`benchmarks/detection.py` simulates, scores and grades many runs in parallel. Each seed is a new
world. Seeds from 1000 on are for reporting and are the default; tune on lower ones with
`--seeds 0 3`.

| `python benchmarks/detection.py ...` | runs |
| --- | --- |
| `targets` | mixed attacks, sick receivers and jamming, with usable clocks and without |
| `real-attacks`, `coasts` | everyday attacks, attacks after a silence, sieges, forgers and mishaps; thin coasts of 8 to 22 receivers |
| `faults` | outages, dead calibrators, stalls and a lagging shard |
| `physics`, `physics-no-clocks` | other fading, reliability, clocks and training; real sites and real routes |
| `false-incidents` | over 10,000 honest flight-hours with usable clocks, and as many without |
| `offsets --plot F.png` | detection against the size of the offset |
| `spoofed-flight` | a really spoofed airliner's claims, flown through a simulated crowd |

Cases without clocks first train for 20 minutes on other traffic, except `no-clocks-honest` and
`no-clocks-untrained`. A run of 370 flight-hours takes about three minutes of one core and 2 GB of
memory; `--jobs` sets how many go at once.

`benchmarks/detection_headline.py` gives the main figures in about three hours of one core, for this release or an earlier checkout.

## Real timing

`python benchmarks/real_timing.py RECORDING.csv` takes a LocaRDS recording, with its `sensors.csv` beside it. Each seed moves the claims of six aircraft for two minutes,
and keeps every timestamp. The spoofs are thus added, and only the receptions are real. A seed takes about 20 s of one core.

| term | meaning |
| --- | --- |
| well heard | The spoof has 20 messages in its first 30 s, and five receivers hear one of them. Only these are in the table. |
| opened only as a spoof ended | The first alert came after the first honest message, and within 30 s of it. |

## From Python

```python
from dataclasses import replace

from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import Simulation

simulation = Simulation(replace(SCENARIOS["mixed"], seed=7, duration_s=200))
for until, frames, messages in simulation:  # one second at a time
    print(until, len(frames), (messages["error_m"] > 750).sum())
print(simulation.episodes[0])
```

`skywatch.testbed.simulator.live.feed(simulation, addresses)` yields the same seconds in real time, with the
connection and the time at which each frame was written.

`truth/` holds `messages.parquet` (every transmission, heard or not), `receivers.parquet`,
`faults.parquet`, and `run.json` with the attacks, the `outages` of `jamming`, the `sources`, and each aircraft's true
[`spells`](../src/skywatch/testbed/simulator/spells.py), whatever caused them.
