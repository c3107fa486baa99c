"""What learning costs for each second of traffic: processor time by job, and bytes by log.

    python benchmarks/learning.py [SCENARIO [SECONDS [NAME=VALUE...]]]

Figures are of the run's second half. One process plays every scorer, so notes are not split by
shard, and each job runs with the caches that the others left it. Learners do not rest here.
"""

import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.packing import pack
from skywatch.core.coverage.roll import ROUND_S, Roll
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.samples import Training, joined
from skywatch.core.intake.intake import Intake
from skywatch.core.learning.regions.division import division_of
from skywatch.core.learning.regions.joining import Calibrations, CellTables, laid_out
from skywatch.core.learning.teacher import Calibrator, Learner
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.history.models.parts import calibration_arrays
from skywatch.history.models.versions import NO_VERSION, decode_version, next_version
from skywatch.live.learning.learner import next_cells
from skywatch.testbed.simulator.scenario import SCENARIOS, changed
from skywatch.testbed.simulator.simulation import Simulation

_TICKS = 5


class Run:
    def __init__(self, model: Model, duration_s: int) -> None:
        self.division = division = division_of(model.sites)
        self.model, indexes = laid_out(model, division), range(len(division.regions))
        self.calibrators = [Calibrator(model, None, division, index) for index in indexes]
        self.learners = [Learner(model, division, index) for index in indexes]
        self.joiners = Calibrations(model, division), CellTables(model.cells, division)
        self.sent, self.roll = [NO_VERSION for _ in indexes], Roll()
        self.calibration = self.cells = NO_VERSION
        self.costs: dict[str, list[float]] = defaultdict(lambda: [0.0] * duration_s)
        self.second = 0

    @contextmanager
    def timed(self, job: str) -> Iterator[None]:
        began = time.process_time()
        yield
        self.note(f"{job}, ms", 1e3 * (time.process_time() - began))

    def note(self, name: str, amount: float) -> None:
        self.costs[name][self.second] += amount

    def calibrate(self, shares: list[Training], spans: Array, now: float) -> None:
        parts = {}
        for index, calibrator in enumerate(self.calibrators):
            with self.timed(f"calibrating region {index}"):
                calibrator.observe(shares[index], spans, self.model)
                self.roll.observe(shares[index].prompt.messages)
                parts[index] = calibrator.publish(now)
                if self.division.drawing:
                    version, entry = next_version(self.sent[index], parts[index], 1000, now)
            if self.division.drawing:
                with self.timed("on duty: joining and encoding"):
                    self.sent[index] = decode_version(self.sent[index], version.number, entry)
        with self.timed("on duty: joining and encoding"):
            self.model = self.model.with_parts(**self.joiners[0].joined(self.model, parts))
            version, entry = next_version(self.calibration, calibration_arrays(self.model), 60, now)
        with self.timed("any node decoding a version"):
            self.calibration = decode_version(self.calibration, version.number, entry)
        with self.timed("a scorer naming and arranging it"):
            _ = self.model.version, self.model.all_clocks
        self.note("calibration log, kB", len(entry) / 1e3)
        self.note("usable clocks, %", 100 * float(np.mean(self.model.clocks["island"] > 0)))

    def map_coverage(self, now: float) -> None:
        everyone = np.ones(len(self.model.clocks), bool)
        with self.timed("any calibrator calling the roll"):
            self.roll.call(self.model, everyone, everyone)
        with self.timed("on duty: mapping coverage"):
            self.roll.coverage(self.model, now)

    def learn(self, shares: list[Training], spans: Array, now: float) -> None:
        parts = {}
        for index, learner in enumerate(self.learners):
            with self.timed(f"learning region {index}"):
                learner.observe(shares[index], spans, self.model)
        if now >= min(learner.due for learner in self.learners):
            for index, learner in enumerate(self.learners):
                with self.timed(f"learning region {index}"):
                    parts[index] = learner.publish(now)["cells"]
            with self.timed("on duty: joining and encoding cells"):
                cells = self.joiners[1].joined(self.model.cells, parts)
                self.cells, entry = next_cells(self.cells, self.model.sites, cells, now)
            self.model = self.model.with_parts(cells=cells)
            self.note("cells log, kB", len(entry) / 1e3)


def main(name: str = "peak", seconds: str = "80", *changes: str) -> None:
    duration_s = int(seconds)
    scenario = replace(changed(SCENARIOS[name], changes), duration_s=duration_s, quiet_s=20)
    simulation, intake, engine = Simulation(scenario), Intake(), Engine()
    run = Run(Model.blank(make_sites(*simulation.listed)), duration_s)
    for run.second, (until, frames, _) in zip(range(duration_s), simulation, strict=False):
        ends = np.linspace(until - 1, until, _TICKS + 1)[1:]
        parts = np.split(frames, frames["server_time"].searchsorted(ends[:-1], "right"))
        training = joined(
            [
                engine.tick(intake.take(part, now), run.model, now, now)[1]
                for now, part in zip(ends.tolist(), parts, strict=True)
            ]
        )
        with run.timed("all scorers dealing samples"):
            shares = [region.share_of(training) for region in run.division.regions]
        run.note("samples sent, kB", sum(len(pack("", share)) for share in shares) / 1e3)
        run.calibrate(shares, engine.listening.spans, until)
        run.learn(shares, engine.listening.spans, until)
        if run.second % ROUND_S == 0:
            run.map_coverage(until)
    print("members of each region:", *(len(region.rows) for region in run.division.regions))
    print(f"{'':42}{'mean':>10}{'worst':>10}")
    for job, values in run.costs.items():
        later = values[duration_s // 2 :]
        print(f"{job:42}{np.mean(later):10.1f}{max(later):10.1f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
