"""How soon and how truly the engine lists degraded aircraft, and what their NACp costs to log.

    python benchmarks/degraded.py [WORLD...]

Each WORLD is a file that benchmarks/interference.py has kept.
"""

import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
from interference import summary
from interference_judge import Truth
from interference_worlds import World, load

from skywatch.base import edition
from skywatch.core.intake.intake import Intake
from skywatch.formats.reception_columns import pack_receptions
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation


def cost(poor_transponders: float) -> str:
    scenario = Scenario(
        receivers=100, aircraft=400, duration_s=240, all_frames=True, other_frames=2
    )
    seconds, words = list(Simulation(replace(scenario, poor_transponders=poor_transponders))), []
    for edition.in_force in 2, 3, 2, 3:
        intake, began = Intake(), time.process_time()
        batches = [intake.take(second.frames, second.until) for second in seconds]
        ns = 1e9 * (time.process_time() - began) / sum(len(each.frames) for each in seconds)
        tables = [table for each in batches for table in (each.receptions, each.unplaced)]
        rows, size = sum(map(len, tables)), sum(len(pack_receptions(t)) for t in tables if len(t))
        words.append(
            f"edition {edition.in_force}: {rows:,} rows, {size:,} bytes, {ns:.0f} ns a frame"
        )
    return "; ".join(words[2:])


def samples(world: World) -> Iterator[tuple[str, float]]:
    truth, listed = Truth(world), defaultdict[int, dict[float, list[float]]](dict)
    for outcome in world.outcomes:
        for row in outcome.degraded[outcome.degraded["corroborated"]]:
            times = listed[int(row["aircraft"])].setdefault(row["since"], [outcome.issued, 0.0])
            times[1] = row["time"]
        for row in outcome.no_fix[~outcome.no_fix["regained"] & outcome.no_fix["corroborated"]]:
            then = truth.overlapping(int(row["aircraft"]), row["time"], row["time"] + 0.01)
            for effect in {each.effect for each in then} & {"no_fix", "adsb_off"}:
                yield f"listings that say `adsb_off`, when {effect}", row["adsb_off"]
    for aircraft, own in listed.items():
        for since, (_, until) in own.items():
            effects = {each.effect for each in truth.overlapping(aircraft, since - 2, until + 2)}
            yield "listed truly", "degraded" in effects
    for spell in filter(truth.is_plain, world.spells):
        if spell.effect == "degraded":
            own = listed[spell.aircraft]
            since = min((s for s in own if own[s][1] > spell.since + 2), default=np.inf)
            wait_s = own[since][0] - spell.since if since < truth.until(spell) else np.inf
            yield "listed at all", wait_s < np.inf
            yield "listed within 5 s", wait_s <= 5
            if wait_s < np.inf:
                yield "seconds to its listing", wait_s
                yield "seconds out, start", abs(since - spell.since)


if __name__ == "__main__":
    pooled = defaultdict[str, list[float]](list)
    for path in sys.argv[1:]:
        for name, value in samples(load(Path(path))):
            pooled[name].append(value)
    for name in sorted(pooled):
        print(f"{name}: {summary(name, pooled[name])}")
    for share in () if pooled else (0, 0.05):
        print(f"{share:.0%} poor transponders: {cost(share)}")
