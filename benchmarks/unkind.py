"""Counts false incidents in the worlds that are hardest on clocks, and checks each stated doubt.

    python -m benchmarks.unkind                              # 4,000 honest hours of each family
    python -m benchmarks.unkind cheap-clocks --seed 0 --worlds 10
    python -m benchmarks.unkind --python ../earlier/.venv/bin/python    # another release's engine

Each seed is a new world, with its own size and rates of faults. Tune on seeds below 1000, and
report on the default ones. Alerts are of the spoofs that two or more receivers heard.
"""

import os
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np
import pyarrow as pa
from rich.console import Console
from rich.table import Table

from benchmarks import judge_recording
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.model.clocks import CLOCK, Proof
from skywatch.migrations.clocks import upgraded
from skywatch.testbed.evaluation.figures import figures
from skywatch.testbed.evaluation.grade import Grade, grade, pool, read_results
from skywatch.testbed.evaluation.report import shown
from skywatch.testbed.evaluation.true_clocks import STATED_SIGMAS, compare, sigmas_out, true_copies
from skywatch.testbed.simulator.saving import columns, truth_of
from skywatch.testbed.simulator.scenario import (
    EVERYDAY,
    FAR_AIRPORT,
    Attack,
    Scenario,
    Siege,
    Spoof,
    changed,
)
from skywatch.testbed.simulator.simulation import START, Simulation

_CHECK_EVERY_S = 5
_MODEL_AGE_S = 1800
_UNKIND = Scenario(
    hardships=("slips", "warming", "echoes", "sites"),
    other_frames=0.5,
    mishaps_per_hour=0.2,
    attacks=EVERYDAY,
)
_DRAGS = tuple(Attack(Spoof.DRAG, m_s) for m_s in (10, 20, 40))
_REGIONAL = (*_DRAGS, *(Attack(Spoof.JUMP, km) for km in (1, 3, 30)), FAR_AIRPORT)


class Trial(NamedTuple):
    scenario: Scenario
    starts_s: int = 0  # when Skywatch is switched on
    cost: float = 0.0  # the calibrator's seconds for each second of samples, if it is slow
    learned_s: int = 0  # of other traffic, half an hour before, that its saved model is from


def _coast(rng: np.random.Generator) -> Scenario:
    receivers, aircraft = int(rng.integers(18, 67)), int(rng.integers(180, 600))
    return replace(_UNKIND, coast_km=3600, receivers=receivers, aircraft=aircraft)


def _inland(rng: np.random.Generator) -> Scenario:
    aircraft = int(rng.integers(300, 900))
    return replace(_UNKIND, receivers=140, aircraft=aircraft, copies=rng.uniform(2.5, 8))


def _thin_coasts(rng: np.random.Generator) -> Trial:
    return Trial(replace(_coast(rng), duration_s=1500, attacks_per_minute=4))


def _cheap_clocks(rng: np.random.Generator) -> Trial:
    return Trial(replace(_inland(rng), duration_s=900, attacks_per_minute=6))


def _attack_edges(rng: np.random.Generator) -> Trial:
    siege = Siege(_REGIONAL[rng.integers(len(_REGIONAL))], radius_km=rng.uniform(150, 450))
    return Trial(replace(_inland(rng), duration_s=720, attacks=(), siege=siege))


def _cold_drags(rng: np.random.Generator) -> Trial:
    """A region's aircraft are dragged together, or a sixth of all each go their own way."""
    world = replace((_coast, _inland)[rng.integers(2)](rng), duration_s=180, quiet_s=0)
    if rng.random() < 0.5:
        siege = Siege(_DRAGS[rng.integers(len(_DRAGS))], radius_km=rng.uniform(150, 450))
        return Trial(replace(world, attacks=(), siege=siege), int(rng.integers(40)))
    world = replace(world, attacks=_DRAGS, attacks_per_minute=world.aircraft / 12)
    return Trial(world, int(rng.integers(20, 60)))


def _far_sites(rng: np.random.Generator) -> Trial:
    """So few aircraft pass that a site which is far out can fit them all."""
    receivers, aircraft = int(rng.integers(18, 45)), int(rng.integers(60, 300))
    world = replace(_UNKIND, coast_km=3600, receivers=receivers, aircraft=aircraft, duration_s=400)
    hardships = *world.hardships[rng.integers(5) :], "blunders"
    world = replace(world, hardships=hardships, attacks_per_minute=3)
    return Trial(world, learned_s=int(rng.integers(60, 400) * (rng.random() < 0.5)))


def _slow_calibrator(rng: np.random.Generator) -> Trial:
    world = replace(_UNKIND, receivers=1200, aircraft=1000, copies=15, duration_s=150, quiet_s=45)
    return Trial(replace(world, attacks_per_minute=20), cost=rng.uniform(1.05, 3))


class Family(NamedTuple):
    draw: Callable[[np.random.Generator], Trial]
    worlds: int  # that give about 4,000 honest flight-hours


FAMILIES = {
    "thin-coasts": Family(_thin_coasts, 45),
    "cheap-clocks": Family(_cheap_clocks, 35),
    "attack-edges": Family(_attack_edges, 50),
    "cold-drags": Family(_cold_drags, 370),
    "far-sites": Family(_far_sites, 400),
    "slow-calibrator": Family(_slow_calibrator, 30),
}


def trial_of(family: str, seed: int, changes: tuple[str, ...] = ()) -> Trial:
    trial = FAMILIES[family].draw(np.random.default_rng([seed, *family.encode()]))
    scenario = replace(trial.scenario, seed=seed, world_seed=seed)
    return trial._replace(scenario=changed(scenario, changes))


def run(python: Path | None, trial: Trial) -> tuple[Grade, Array]:
    """Returns its grade, and the comparisons of its clocks with the truth."""
    simulation, frames, messages, checks = Simulation(trial.scenario), [], [], {}
    for second in simulation:
        if second.until > START + trial.starts_s:
            frames.append(second.frames)
            messages.append(columns(second.messages))
            if second.until % _CHECK_EVERY_S == 0 and len(second.messages):
                checks[second.until] = true_copies(simulation, second)
    with tempfile.TemporaryDirectory() as name:
        folder, (ids, *sites) = Path(name), simulation.listed
        given = {"frames": join(frames), "checks": list(checks), "cost": trial.cost}
        if trial.learned_s:
            given["earlier"] = _earlier_frames(trial)
        np.savez(folder / "recording.npz", ids=ids, sites=sites, **given)  # type: ignore[arg-type]
        if python:
            own_code = os.environ | {"PYTHONPATH": ""}
            subprocess.run([python, judge_recording.__file__, folder], check=True, env=own_code)
        else:
            judge_recording.judge(folder)
        (verdicts, alerts), clocks = (
            read_results(folder),
            upgraded(np.load(folder / "clocks.npy")).view(CLOCK),
        )
    result = grade(truth_of(simulation, pa.concat_tables(messages)), verdicts, alerts)
    result.false_incidents = [
        f"seed {trial.scenario.seed}, {a['issued'] - START:.0f} s, {a['aircraft']}: {a['evidence']}"
        for a in alerts.to_pylist()
        if a["state"] == "opened" and a["incident"] in result.false_incidents
    ]
    return result, join([*map(compare, checks.values(), clocks, checks)])


def _earlier_frames(trial: Trial) -> Array:
    scenario = replace(trial.scenario, seed=trial.scenario.seed + 1, duration_s=trial.learned_s)
    simulation = Simulation(scenario, START - _MODEL_AGE_S - trial.learned_s)
    return join([second.frames for second in simulation])


def _summary(total: Grade, compared: Array) -> dict[str, object]:
    found = figures(total)
    row = found["incidents"] | found["honest"] | found["clean"] | found["all_episodes"]["all"]
    names = "honest_flight_hours", "false", "false_and_confirmed", "heard", "in_5_s_share"
    names += "in_30_s_share", "clean_share", "spoofed_clean_beyond_resolution_share"  # type: ignore[assignment]
    overall = {
        "median stated doubt": f"{np.median(compared['stated_m']):.0f} m",
        "pairs of clocks that are both direct": f"{compared['direct'].mean():.1%}",
        "pairs beyond three sigmas": f"{np.mean(sigmas_out(compared) > STATED_SIGMAS):.2%}",
    }
    compared = compared[~compared["stepped"]]
    beyond, age_s = sigmas_out(compared) > STATED_SIGMAS, compared["age_s"]
    groups = {
        "  with no step since they were vouched for": np.ones(len(compared), bool),
        "    vouched for within 5 s": age_s < 5,
        "    5 to 40 s ago": (age_s >= 5) & (age_s < 40),
        "    longer ago": age_s >= 40,
        "    in the first minute": compared["time"] < compared["time"].min() + 60,
        "    with ill-placed teachers": compared["hidden_m"] > 1500,
        "    with two or three hearers": compared["hearers"] <= 3,
        "    with a site that is only listed": compared["proof"] == Proof.LISTED,
        "    with both sites proven": compared["proof"] == Proof.PROVEN,
    }
    return (
        {name.removesuffix("_share").replace("_", " "): shown(name, row[name]) for name in names}
        | overall
        | {
            name: f"{beyond[rows].mean():.2%} of {rows.sum():,}" if rows.any() else ""
            for name, rows in groups.items()
        }
    )


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(FAMILIES)))
@click.option("--seed", default=1000, help="The first.")
@click.option("--worlds", type=int, help="Of each family.")
@click.option("--set", "changes", multiple=True, metavar="NAME=VALUE", help="As in `simulate`.")
@click.option("--python", type=Path, help="Score with the Skywatch that this interpreter has.")
@click.option("--jobs", default=2, help="Runs at once.")
def main(
    names: tuple[str, ...],
    seed: int,
    worlds: int | None,
    changes: tuple[str, ...],
    python: Path | None,
    jobs: int,
) -> None:
    console, summaries = Console(width=140, soft_wrap=True), {}
    run(python, Trial(replace(_UNKIND, receivers=20, aircraft=40, duration_s=30)))  # compile once
    with ProcessPoolExecutor(jobs, get_context("spawn")) as workers:
        for name in names or FAMILIES:
            seeds = range(seed, seed + (worlds or FAMILIES[name].worlds))
            trials = [trial_of(name, each, changes) for each in seeds]
            grades, compared = zip(*workers.map(partial(run, python), trials), strict=True)
            summaries[name] = _summary(total := pool(grades), join(compared))
            for incident in total.false_incidents:
                console.print(f"False in {name}, {incident}")
    table = Table("", *summaries, box=None)
    for row in next(iter(summaries.values())):
        table.add_row(row, *(str(summary[row]) for summary in summaries.values()))
    console.print(table)


if __name__ == "__main__":
    main()
