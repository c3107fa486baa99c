"""What a border between regions costs the aircraft that fly within 200 km of it.

    python benchmarks/borders.py [--copies 6] [--seeds 9610 9613] [DESIGN...]

Each world has 1,600 receivers, and is cut into four regions. The designs are:

    whole    one calibrator and one learner, as if there were no limit to them
    apart    each region learns only those at home in it
    taught   guests help to teach, but the model has one clock for each receiver
    guests   the model also has each region's clocks of its guests, as the product does
"""

from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from unittest.mock import patch

import click
import numpy as np
import pyarrow as pa
from rich.console import Console
from rich.table import Table
from scipy.spatial import KDTree

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.tables import track_table
from skywatch.core.learning.clocks.tracks import points
from skywatch.core.learning.regions import division, joining, together
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites, make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.evaluation.tracks import Span, grade
from skywatch.testbed.simulator.scenario import EVERYDAY, Scenario
from skywatch.testbed.simulator.simulation import START, Simulation

_WORLD = Scenario(
    receivers=1600,
    aircraft=4000,
    other_frames=0,
    duration_s=130,
    quiet_s=40,
    attacks=EVERYDAY,
    attacks_per_minute=900,
    attack_s=40,
)
_REGION, _NEAR_M = 500, 200e3
_DESIGNS = "whole", "apart", "taught", "guests"


class _Borders:
    def __init__(self, sites: Sites) -> None:
        with patch.object(division, "MOST_RECEIVERS", _REGION):
            homes = division.division_of(sites).homes
        self._regions = [KDTree(points(sites.places[homes == each])) for each in np.unique(homes)]

    def are_near(self, lat: Array, lon: Array) -> Array:
        places = points(make_sites([""] * len(lat), lat, lon, 0.0).places)
        away_m = np.array([region.query(places)[0] for region in self._regions])
        return np.asarray((away_m < _NEAR_M).sum(axis=0) > 1)


def _apart(sites: Sites) -> division.Division:
    cut = division.division_of(sites)
    at_home = cut.homes == np.arange(len(cut.regions))[:, None]
    return division.Division(cut.drawing, cut.homes, at_home)


def measure(scenario: Scenario, design: str) -> Counter[str]:
    simulation, sent = Simulation(scenario), []
    sites = make_sites(*simulation.listed)
    borders, link = _Borders(sites), joining._link

    def frames() -> Iterator[Array]:
        for second in simulation:
            sent.append(simulation.sent.copy())
            yield second.frames

    with (
        patch.object(division, "MOST_RECEIVERS", 10**6 if design == "whole" else _REGION),
        patch.object(
            together, "division_of", _apart if design == "apart" else division.division_of
        ),
        patch.object(joining, "_link", link if design == "guests" else lambda *_: None),
    ):
        outcomes = [*Pipeline(Model.blank(sites)).run(frames())]
    truth, opened = join(sent), dict[int, float]()
    truth["time"] += START
    for change in (change for outcome in outcomes for change in outcome.incidents):
        opened.setdefault(int(change.aircraft, 16), change.issued)
    attacked = {episode.aircraft for episode in simulation.episodes}
    verdicts = join([outcome.verdicts for outcome in outcomes])
    honest = ~np.isin(verdicts["head"] & 0xFFFFFF, [*attacked]) & np.isfinite(verdicts["lat"])
    verdicts = verdicts.compress(honest & (verdicts["time"] > START + scenario.quiet_s))
    near = verdicts.compress(borders.are_near(verdicts["lat"], verdicts["lon"]))
    numbers, firsts = np.unique(truth["episode"], return_index=True)
    begins = truth[firsts]
    numbers = numbers[(numbers >= 0) & borders.are_near(begins["true_lat"], begins["true_lon"])]
    episodes = [simulation.episodes[number] for number in numbers.tolist()]
    waits_s = np.array([opened.get(each.aircraft, np.inf) - each.onset for each in episodes])
    spans = [Span(e.aircraft, opened[e.aircraft], e.end) for e in episodes if e.aircraft in opened]
    windows, placed = grade(pa.concat_tables(map(track_table, outcomes)), spans, truth)
    return Counter(
        verdicts=len(near),
        clean=np.count_nonzero(near["verdict"] == Verdict.CLEAN),
        fine=np.count_nonzero(near["resolution_km"] < 2),
        attacks=len(episodes),
        prompt=np.count_nonzero(waits_s <= 5),
        alerted=np.count_nonzero(waits_s <= 30),
        windows=len(windows),
        tracked=np.count_nonzero(windows["points"]),
        points=len(placed),
        inside=np.count_nonzero(placed["error_m"] <= placed["radius_m"]),
        close=np.count_nonzero(placed["error_m"] <= 500),
        false=len(opened.keys() - attacked),
    )


_SHARES = {
    "clean": ("clean", "verdicts"),
    "to 2 km": ("fine", "verdicts"),
    "alerted in 5 s": ("prompt", "attacks"),
    "in 30 s": ("alerted", "attacks"),
    "tracked": ("tracked", "windows"),
    "to 500 m": ("close", "points"),
    "inside": ("inside", "points"),
}


@click.command(help=__doc__)
@click.argument("designs", nargs=-1, type=click.Choice(_DESIGNS))
@click.option("--copies", default=6.0, help="Of a message, on average.")
@click.option("--seeds", type=(int, int), default=(9610, 9613), help="The first and last.")
@click.option("--jobs", default=2, help="Runs at once.")
def main(designs: tuple[str, ...], copies: float, seeds: tuple[int, int], jobs: int) -> None:
    numbers = range(seeds[0], seeds[1] + 1)
    worlds = [replace(_WORLD, copies=copies, seed=n, world_seed=n) for n in numbers]
    table = Table("design", "attacks", *_SHARES, "false incidents anywhere", box=None)
    with ProcessPoolExecutor(jobs) as workers:
        for design in designs or _DESIGNS:
            found = sum(workers.map(measure, worlds, [design] * len(worlds)), Counter[str]())
            shares = (f"{found[part] / found[whole]:.1%}" for part, whole in _SHARES.values())
            table.add_row(design, str(found["attacks"]), *shares, str(found["false"]))
    Console(width=130).print(table)


if __name__ == "__main__":
    main()
