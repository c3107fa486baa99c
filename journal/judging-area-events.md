# Worlds and a judge for area events

**Problem.** The simulator's only jammer took the nearest aircraft within 2 s and gave them back together. Every rule for area events had been tuned on that, and the events were wrong in use.
So the simulator gained [sources on the ground](../docs/simulator.md#jammers-and-spoofers-on-the-ground), and a judge was written from the interface alone, apart from the new grouping.

## Choices

| question | chosen | why not otherwise |
| --- | --- | --- |
| Physics | Side lobes, a knife edge's loss, and powers that add. | A fit that shares its world's formulas flatters itself. The receivers' spread and recovery are the same assumptions as a fit would make, since we have no data. |
| Truth | A chronicle that looks at every flight each second. | Had each cause recorded its own spells, the older mishaps would have passed for false ones. |
| New random draws | Generators of their own. | The 18 smaller presets were cut to 100 s, and run with and without `all_frames`. Each gave the same frames and truth as at d751e578. |
| What is kept of a world | The engine's outcomes, less the verdicts that name no incident: 6 MB. | Simulating and judging take about 30 s, which no change to the dispatcher needs to repeat. |
| An event that is announced and then merged | It counts. | An operator was told twice. The count after merging is given too. |
| Whose an event is | By the true causes of its spells. | Sources overlap, so circles cannot say. |

A test gives the judge the truth itself, and then plants a missing, a late, a doubled, a shared and a false event.

## d751e578

It has no spells, so its listings and alerts were put in that form, with the events that its dispatcher gave them. These are `inland` seeds 1000 to 1099, and `look-alikes` 1000 to 1019.

| | d751e578 | wanted |
| --- | --- | --- |
| sources that got exactly one event, within 10 s of being due | 42 of 163 | 95% |
| of jammers; spoofers; those already on | 37 of 111; 5 of 30; 0 of 22 | |
| an event at all; within 10 s | 135; 126 | |
| exactly one; the same once merged | 46; 133 | |
| pairs with clean traffic between that shared an event | 16 of 43 | none |
| false events among look-alikes | 28 in 1,441 flight-hours | none in 5,000 |
| false events beside sources | 88 in 7,194 | |
| well-heard victims that are in their event | 85.5% | |
| an event's spells that no source caused | 12.5% | |
| struck inside its circle | 90.3% | 95% |
| seconds out at its start: median; 95% | 0.2; 118 | |
| `recovered`, three minutes after the source stopped | 2 of 13 | |
| well-heard spells found: no fix; spoofed; degraded | 4,819 of 4,821; 570 of 580; 0 of 2,118 | |

So it was mostly prompt. Its main fault was to announce one source several times, and then merge. All 28 false events among look-alikes held aircraft that had switched ADS-B off.
It gives a source only in its reports, so that was not judged.

## The first grouping by spells

At 404fb4fc, on the engine's outcomes from 8d3f65e3, `inland` seeds 1000 to 1059 and 40 worlds of look-alikes gave these.

| | |
| --- | --- |
| exactly one event, within 10 s | 79 of 96 |
| pairs with clean traffic between that shared an event | 1 of 21 |
| false events among look-alikes; beside sources | 0 in 2,876 flight-hours; 3 in 4,316 |
| an event's spells that no source caused | 11.9% |
| an all-round source: km out; radius | 57; 318, which held all 65 |

**Not covered.** Worlds last ten minutes, and start with no model. A source's fit needs longer: use `--set duration_s=1800`. Warnings of who is next are not judged.
