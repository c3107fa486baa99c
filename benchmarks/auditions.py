"""How well newcomers are checked after a minute: `python benchmarks/auditions.py [SEED...]`.

A quarter of each world's receivers are on probation. Half of those have mistyped their latitude.
"""

import sys
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np

from skywatch.core.learning.auditions import hear
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import START, Simulation

SLIPS_DEG = 0.0, 0.0, 0.0, 0.02, 0.1, 1.0
SECONDS = 70


def main(seeds: list[int]) -> None:
    findings, errors_m, outside = defaultdict[float, Counter[str]](Counter), [], 0
    for seed in seeds:
        simulation = Simulation(replace(SCENARIOS["demo"], duration_s=SECONDS, seed=seed))
        ids, truth = simulation.listed[0], simulation.receivers
        rows = np.arange(0, len(ids), 4)
        slips, (lat, lon, alt_m) = (
            np.resize(SLIPS_DEG, len(rows)),
            map(np.array, simulation.listed[1:]),
        )
        lat[rows], lon[rows] = truth["lat"][rows] + slips, truth["lon"][rows]
        model = Model.blank(make_sites(ids, lat, lon, alt_m))
        model.radios["state"][rows] = RadioState.PROBATION
        pipeline = Pipeline(model)
        for _ in pipeline.run(second.frames for second in simulation):
            pass
        recent = pipeline._calibrator.auditions.recent(START + SECONDS)
        for row, slip in zip(rows, slips, strict=True):
            finding, site, _ = hear(recent, row, model.sites.places[row])
            findings[float(slip)][finding.value] += 1
            if site:
                east = (site.lon - truth["lon"][row]) * np.cos(np.radians(site.lat))
                errors_m.append(111_200 * np.hypot(site.lat - truth["lat"][row], east))
                outside += errors_m[-1] > site.radius_m
    for slip, counts in findings.items():
        print(f"{111.2 * slip:.0f} km out: {dict(counts)}")
    median, high, most = np.percentile(errors_m, [50, 95, 100])
    print(f"{len(errors_m)} surveyed, to {median:.0f} m, 95% {high:.0f} m, at most {most:.0f} m")
    print(f"{outside} were outside their radius")


if __name__ == "__main__":
    main([*map(int, sys.argv[1:])] or [1000, 1001, 1002])
