"""Measures detection: simulates each case on each seed, scores it, and grades the result.

    python benchmarks/detection.py targets            # or physics, offsets, false-incidents, ...
    python benchmarks/detection.py mixed no-clocks --seeds 0 3 --set duration_s=300

Each seed is a new world. Tune on seeds below 1000, and report on the default ones. No recording is
written, and a run needs about 2 GB of memory.
"""

import json
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
from detection_cases import CASES, SUITES, Case
from detection_plot import plot_offsets
from rich.console import Console

from skywatch.base.jit import Array
from skywatch.cli._progress import progress_bar
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.offline.results import write_results
from skywatch.testbed.evaluation.figures import figures
from skywatch.testbed.evaluation.grade import Grade, grade, pool, read_results
from skywatch.testbed.evaluation.quarantine import Quarantines
from skywatch.testbed.evaluation.report import report
from skywatch.testbed.simulator.saving import columns, truth_of
from skywatch.testbed.simulator.scenario import Scenario, changed
from skywatch.testbed.simulator.simulation import START, Simulation

_TRAINING_SEEDS = 1_000_000


def trained_model(scenario: Scenario, training_s: int) -> Model:
    """What `score --save-model` learns from other, honest traffic in this world a day before."""
    honest = replace(scenario, attacks=(), jamming=None, spoofed_flight=None, faults_per_hour=0)
    honest = replace(honest, siege=None, forgers=0, mishaps_per_hour=0)
    earlier = replace(honest, seed=scenario.seed + _TRAINING_SEEDS, duration_s=training_s)
    simulation = Simulation(earlier, START - 86_400)
    sites = make_sites(*simulation.listed)
    if not training_s:
        return Model.blank(sites)
    pipeline = Pipeline(Model.blank(sites))
    for _ in pipeline.run(second.frames for second in simulation):
        pass
    with tempfile.TemporaryDirectory() as folder:
        pipeline.final_model().save(Path(folder))
        return Model.load(Path(folder)).for_sites(sites)


def run(case: Case) -> Grade:
    simulation = Simulation(case.scenario)
    pipeline = Pipeline(trained_model(case.scenario, case.training_s))
    quarantines, messages = Quarantines(len(simulation.ids)), []

    def tenths() -> Iterator[Array]:
        """A tenth of a second at a time, so that each model is seen when it comes into use."""
        seconds = case.faults(simulation, pipeline) if case.faults else simulation
        for until, frames, sent in seconds:
            messages.append(columns(sent))
            quarantines.see_second(frames["receiver"], 1 / (1 + case.scenario.other_frames))
            ends = until - np.arange(9, -1, -1) / 10
            parts = np.split(frames, frames["server_time"].searchsorted(ends[:-1], "right"))
            for end, part in zip(ends, parts, strict=True):
                yield part
                clocks, radios = pipeline.model.clocks, pipeline.model.radios
                quarantines.see_model(
                    end, clocks["island"] > 0, radios["state"] <= RadioState.TRUSTED
                )

    with tempfile.TemporaryDirectory() as name:
        write_results(pipeline.run(tenths()), Path(name), None)
        verdicts, alerts = read_results(Path(name))
    result = grade(truth_of(simulation, pa.concat_tables(messages)), verdicts, alerts)
    quarantines.grade(result, simulation.faults, simulation.start)
    result.false_incidents = [f"seed {case.scenario.seed}: {i}" for i in result.false_incidents]
    return result


@click.command(help=__doc__)
@click.argument("names", nargs=-1, required=True, type=click.Choice([*SUITES, *CASES]))
@click.option("--seeds", type=(int, int), help="The first and last. The default is from 1000.")
@click.option("--set", "changes", multiple=True, metavar="NAME=VALUE", help="As in `simulate`.")
@click.option("--jobs", default=2, help="Runs at once.")
@click.option("--json", "json_path", type=Path, help="Also write the figures to this file.")
@click.option("--plot", type=Path, help="Draw each case's detection against offset in this file.")
def main(
    names: tuple[str, ...],
    seeds: tuple[int, int] | None,
    changes: tuple[str, ...],
    jobs: int,
    json_path: Path | None,
    plot: Path | None,
) -> None:
    runs = []
    for name in dict.fromkeys(case for given in names for case in SUITES.get(given, [given])):
        case = CASES[name]
        first, last = seeds or (1000, 999 + case.runs)
        for seed in range(first, last + 1):
            scenario = changed(replace(case.scenario, seed=seed, world_seed=seed), changes)
            runs.append((name, case._replace(scenario=scenario)))
    grades: dict[str, list[Grade]] = {}
    run(Case(Scenario(receivers=20, aircraft=40, duration_s=30)))  # compile once, for every job
    with ProcessPoolExecutor(jobs, get_context("spawn")) as workers, progress_bar() as bar:
        results = bar.track(workers.map(run, [case for _, case in runs]), len(runs))
        for (name, _), result in zip(runs, results, strict=True):
            grades.setdefault(name, []).append(result)
    pooled = {name: pool(each) for name, each in grades.items()}
    found = {name: figures(total) for name, total in pooled.items()}
    console = Console(width=max(80, 50 + 16 * len(found)))
    console.print(report(found))
    for name, total in pooled.items():
        if total.false_incidents:
            console.print(f"False in {name}:", "; ".join(total.false_incidents[:20]))
    if json_path:
        json_path.write_text(json.dumps(found, indent=1) + "\n")
    if plot:
        plot_offsets(pooled, plot)


if __name__ == "__main__":
    main()
