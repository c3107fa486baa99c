"""When and how area events end, with and without a loss of the receivers round them.

    python benchmarks/endings.py [--seeds 1 2 3] [CASE...]

Each attack lasts 300 s. The 93% of receivers nearest to it are silent from 50 s into it, for 150 s.
"""

import argparse
from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.delivery.stories import length, points
from skywatch.offline.dispatching import Dispatching
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS, Jamming, Scenario
from skywatch.testbed.simulator.simulation import Simulation

_BEGINS_S, _ENDS_S, _DURATION_S, _SILENT_S = 40, 340, 490, (90, 240)
_JAM = Jamming(aircraft=40, no_fix=1, after_s=0, lasts_s=_ENDS_S - _BEGINS_S)
_WORLD = Scenario(
    receivers=100,
    aircraft=250,
    quiet_s=_BEGINS_S,
    duration_s=_DURATION_S,
    broken_gps=0.02,
    jamming=_JAM,
)
_COAST = replace(SCENARIOS["coast"], attacks=(), quiet_s=_BEGINS_S, duration_s=_DURATION_S)

CASES = {
    "jammed": _WORLD,
    "few": replace(_WORLD, jamming=replace(_JAM, aircraft=8)),
    "gradual": replace(_WORLD, jamming=replace(_JAM, spread_s=40)),
    "mixed": replace(_WORLD, jamming=replace(_JAM, no_fix=0.5)),
    "spoofed": replace(_WORLD, jamming=replace(_JAM, no_fix=0)),
    "no-clocks": replace(_WORLD, clocks="useless", jamming=replace(_JAM, no_fix=0)),
    "coast": replace(_COAST, jamming=replace(_JAM, aircraft=12)),
}


def measure(scenario: Scenario, *, silence: bool) -> str:
    simulation = Simulation(scenario)
    sites = make_sites(*simulation.listed)
    places = points(np.column_stack([sites.places["lat"], sites.places["lon"]]))
    away_km = length(places - points([scenario.centre]))
    is_far = away_km > np.quantile(away_km, 0.93)

    def frames() -> Iterator[Array]:
        for second in simulation:
            is_silent = silence and _SILENT_S[0] < second.until - simulation.start <= _SILENT_S[1]
            yield second.frames[is_far[second.frames["receiver"]] | (not is_silent)]

    dispatching = Dispatching()
    for outcome in Pipeline(Model.blank(sites)).run(frames()):
        dispatching.take(outcome)
    events = [each.event for each in dispatching.finish()]
    end = simulation.start + _ENDS_S
    return "; ".join(
        f"{each.kind} of {each.aircraft_count} last seen at {each.spoofed_until - end:+.0f} s, "
        f"{each.ending} at {each.issued - end:+.0f}"
        for each in events
        if each.state == "ended" and not each.merged_into
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    arguments = parser.parse_args()
    for name in arguments.cases or CASES:
        for seed in arguments.seeds:
            for silence in (False, True):
                result = measure(replace(CASES[name], seed=seed, world_seed=seed), silence=silence)
                print(f"{name}{', silenced' * silence}, seed {seed}: {result}", flush=True)
