"""Cases that could teach the model a lie: sieges, shared offsets, swapped sites and forgers.

    python benchmarks/poisoning.py [CASE...]

Each row pools a case's worlds, on seeds from 1000. "Vouched" is the share of clocks that three
aircraft had vouched for in the last 10 s, once the attack has begun.
"""

import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.offline.results import write_results
from skywatch.testbed.evaluation.figures import figures
from skywatch.testbed.evaluation.grade import Grade, grade, pool, read_results
from skywatch.testbed.simulator.saving import columns, truth_of
from skywatch.testbed.simulator.scenario import SCENARIOS, Attack, Scenario, Siege, Spoof
from skywatch.testbed.simulator.simulation import Simulation

_EVERYWHERE_KM = 20_000
_JOBS = 4


def _coasts(scenario: Scenario, *sizes: int) -> list[Scenario]:
    return [replace(scenario, coast_km=1200, aircraft=160, receivers=size) for size in sizes]


def _shifted(km: float) -> list[Scenario]:
    sieges = [Siege(Attack(Spoof.JUMP, km), _EVERYWHERE_KM, share) for share in (0.7, 0.9, 1.0)]
    return [replace(SCENARIOS["shifted"], siege=siege) for siege in sieges] * 2


_SIEGE_OF_ALL = replace(SCENARIOS["siege"], siege=Siege(radius_km=_EVERYWHERE_KM))
_DRAG = Siege(Attack(Spoof.DRAG, 5), _EVERYWHERE_KM)
_DRAGGED = replace(SCENARIOS["shifted"], siege=_DRAG, quiet_s=100, duration_s=900)
_SWAPPED = Scenario(duration_s=180, swapped=1.0)
_SMALL = replace(SCENARIOS["mixed"], receivers=100, aircraft=400, duration_s=300, quiet_s=20)

CASES = {
    "siege-8-10": _coasts(SCENARIOS["siege"], 8, 10) + _coasts(_SIEGE_OF_ALL, 8, 10),
    "siege-12-22": _coasts(SCENARIOS["siege"], 12, 14, 18, 22)
    + _coasts(_SIEGE_OF_ALL, 12, 14, 18, 22),
    "shifted-3km": _shifted(3),
    "shifted-30km": _shifted(30),
    "shifted-coasts": [
        coast for each in _shifted(3)[:3] + _shifted(30)[:3] for coast in _coasts(each, 12, 20)
    ],
    "dragged": [_DRAGGED] * 3 + _coasts(_DRAGGED, 10, 14, 22),
    "swapped": [_SWAPPED, replace(_SWAPPED, swapped=0.2)] * 2,
    "swapped-levant": _coasts(replace(_SWAPPED, centre=(32.0, 35.0)), 14, 22)
    + [replace(_SWAPPED, centre=(36.0, 33.0), receivers=60, aircraft=200)] * 2,
    "forgers": [SCENARIOS["forgers"]] * 12,
    "wrong-rates": [
        replace(_SMALL, counter_hz=hz, gps_clocks=0) for hz in (1e9, 11.8e6, 11.95e6, 12.024e6)
    ],
    "no-clocks": [replace(_SMALL, clocks="missing")] * 4,
}


def run(scenario: Scenario) -> tuple[Grade, float, int]:
    """Also the share of clocks vouched for, and how many incidents were cleared too early."""
    simulation, messages, vouched, cleared = Simulation(scenario), [], [], []
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))

    def frames() -> Iterator[Array]:
        for second in simulation:
            messages.append(columns(second.messages))
            vouched.append(np.mean(pipeline.model.clocks["vouched"] > second.until - 10))
            yield second.frames

    def outcomes() -> Iterator[Outcome]:
        for outcome in pipeline.run(frames()):
            cleared.extend(each for each in outcome.incidents if each.ending == "cleared")
            yield outcome

    with tempfile.TemporaryDirectory() as folder:
        write_results(outcomes(), Path(folder), None)
        result = grade(
            truth_of(simulation, pa.concat_tables(messages)), *read_results(Path(folder))
        )
    early = sum(
        episode.aircraft == int(change.aircraft, 16) and episode.onset < change.time < episode.end
        for change in cleared
        for episode in simulation.episodes
    )
    return result, float(np.mean(vouched[max(int(scenario.quiet_s), 30) :])), early


def main(*names: str) -> None:
    run(Scenario(receivers=20, aircraft=40, duration_s=40))  # compile once, for every job
    with ProcessPoolExecutor(_JOBS, get_context("spawn")) as workers:
        for name in names or CASES:
            scenarios = [
                replace(scenario, seed=seed, world_seed=seed, other_frames=1)
                for seed, scenario in enumerate(CASES[name], 1000)
            ]
            grades, vouched, early = zip(*workers.map(run, scenarios), strict=True)
            found = figures(pool(grades))
            row = {
                "vouched": np.mean(vouched),
                "least vouched": min(vouched),
                "false incidents": found["incidents"]["false"],
                "cleared while spoofed": sum(early),
                "honest clean": found["honest"]["clean_share"],
                **found["clean"],
                **found["true_position"],
            }
            print(name, *(f"  {k}: {v:.4g}" for k, v in row.items() if v is not None), sep="\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
