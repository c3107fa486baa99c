"""How much of an outage the coverage map shows, when its receivers fall silent and stay connected.

    python -m benchmarks.silent_receivers [--seeds 1 2 3] [CASE...]

Each world is run once with no fault, which should open no gap. Its last two minutes are then mapped
again with 15% of the receivers silenced: in one patch, or a third in a patch and the rest anywhere.
The measure is the map of the same receivers unplugged.
"""

import argparse
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.coverage.grades import Grade
from skywatch.core.coverage.roll import ROUND_S, Roll
from skywatch.core.engine.samples import SAMPLE
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.delivery.gaps import Gaps
from skywatch.live.delivery.region_cells import RegionCells
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation
from tests.live.delivery.outcomes import operator

_WORLD = Scenario(receivers=200, attacks=(), mishaps_per_hour=0)
CASES = {
    "day": replace(_WORLD, aircraft=600, duration_s=300),
    "evening": replace(_WORLD, aircraft=120, duration_s=480),
    "night": replace(_WORLD, aircraft=15, duration_s=1800),
    "small-hours": replace(_WORLD, aircraft=4, duration_s=3600),
}
OUTAGE_ROUNDS, SOON_ROUNDS, OUTAGES = 24, 4, 4
_EVERYWHERE, _CELLS = [operator("all", -180, -90, 180, 90)], RegionCells()


class Round(NamedTuple):
    now: float
    model: Model
    silent_s: Array
    aircraft: Array  # latitude, longitude and height of each that was heard


def record(scenario: Scenario) -> list[Round]:
    simulation, rounds = Simulation(scenario), []
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))

    def frames() -> Iterator[Array]:
        heard_at, seen = np.zeros(len(simulation.ids)), {}
        for now, heard, messages in simulation:
            if now > simulation.start + scenario.duration_s:
                return
            yield heard
            heard_at[heard["receiver"]] = now
            places = messages[["aircraft", "true_lat", "true_lon", "true_alt_m"]]
            seen |= {name: place for name, *place in places[messages["copies"] > 0].tolist()}
            if now % ROUND_S == 0:
                aircraft, seen = np.reshape([*seen.values()], (-1, 3)), {}
                rounds.append(Round(now, pipeline.model, now - heard_at, aircraft))

    for _ in pipeline.run(frames()):
        pass
    return rounds


def mapped(rounds: list[Round], dead: Array, *, connected: bool) -> tuple[list[int], int]:
    """Returns the bands of cells that each map had lost, and the alarms that gaps raised."""
    roll, gaps, lost, alarms = Roll(), Gaps(), [], 0
    for left, (now, model, silent_s, aircraft) in zip(
        range(len(rounds), 0, -1), rounds, strict=True
    ):
        gone = dead & (left <= OUTAGE_ROUNDS)
        if gone.any():  # an aircraft is still seen if it is within reach of a live receiver
            live = model.sites.places[~gone]
            away_m = apart_m(aircraft[:, :1], aircraft[:, 1:2], live["lat"], live["lon"])
            aircraft = aircraft[away_m.min(axis=1) < 2500 * np.sqrt(aircraft[:, 2].clip(1))]
        samples = np.zeros(len(aircraft), SAMPLE)
        samples[["x", "y", "z"]] = make_sites([""] * len(aircraft), *aircraft.T).places[[*"xyz"]]
        roll.observe(samples)
        roll.call(model, (silent_s < ROUND_S + LIVE_S) & ~gone, ~gone | connected)
        if gone.any() or not dead.any():
            coverage = roll.coverage(model, now)
            lost.append(int((coverage.grades == Grade.LOST).sum()))
            for name, gap in gaps.news(coverage, _EVERYWHERE, _CELLS):
                gaps.notify(name, gap, 0)
                alarms += gap.state == "opened" or gap.renewed == now
    return lost, alarms


def outages(places: Array, in_patch: float, seed: int) -> Iterator[Array]:
    rng, count = np.random.default_rng(seed), round(0.15 * len(places))
    for middle in rng.choice(places, OUTAGES):
        order = np.argsort(apart_m(middle["lat"], middle["lon"], places["lat"], places["lon"]))
        rng.shuffle(order[round(in_patch * count) :])
        yield np.isin(np.arange(len(places)), order[:count])


def report(name: str, seeds: list[int]) -> None:
    false_alarms, totals = 0, {1.0: np.zeros(6), 1 / 3: np.zeros(6)}
    for seed in seeds:
        rounds = record(replace(CASES[name], seed=seed, world_seed=seed))
        places = rounds[0].model.sites.places
        false_alarms += mapped(rounds, np.zeros(len(places), bool), connected=True)[1]
        for in_patch, total in totals.items():
            for dead in outages(places, in_patch, seed):
                both = (mapped(rounds, dead, connected=each) for each in (True, False))
                total += [n for lost, alarms in both for n in (lost[SOON_ROUNDS], lost[-1], alarms)]
    hours = len(seeds) * CASES[name].duration_s / 3600
    print(f"{name}: {false_alarms} alarms in {hours:.1f} hours with no fault")
    for in_patch, (soon, late, alarms, all_soon, all_late, due) in totals.items():
        shown = f"{soon / max(all_soon, 1):.0%} in 25 s, {late / max(all_late, 1):.0%} in 2 minutes"
        print(
            f"    {in_patch:.0%} in a patch: {shown}; {alarms:.0f} alarms for {due:.0f}", flush=True
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    arguments = parser.parse_args()
    for case in arguments.cases or CASES:
        report(case, arguments.seeds)
