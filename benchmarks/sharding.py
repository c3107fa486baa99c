"""Shards by aircraft against shards by region, on the real engine, with the hub's traffic.

    python benchmarks/sharding.py peak 3 12

Every design gets the same ticks and models, in one process, and each shard's processor time is
noted. A region's shard owns the aircraft that claim to be in it, and hands one over through a
snapshot when it leaves. Handing over is counted but not timed, which flatters the regions.
"""

import sys
import time
from dataclasses import replace

import numpy as np

from skywatch.engine.engine import Engine
from skywatch.engine.sharding import shard_of
from skywatch.intake.intake import Intake
from skywatch.intake.records import TICK_S, Batch
from skywatch.learning.teacher import Calibrator
from skywatch.model.model import Model
from skywatch.model.sites import make_sites
from skywatch.simulator.scenario import SCENARIOS
from skywatch.simulator.simulation import Simulation

DURATION_S, MEASURED_FROM_S, HAND_OVER_EVERY_S = 40, 20, 4


class ByAircraft:
    def __init__(self, count):
        self.engines = [Engine() for _ in range(count)]
        self.cpu_s, self.receptions = [], np.zeros(count)
        self.verdicts = self.handed_over = 0

    def owners(self, receptions):
        return shard_of(receptions["head"], len(self.engines))

    def tick(self, batch, model, now, measured):
        owners, cpu_s = self.owners(batch.receptions), []
        for shard, engine in enumerate(self.engines):
            own = Batch(batch.receptions.compress(owners == shard), batch.beats)
            began = time.thread_time()
            outcome, _ = engine.tick(own, model, now, now)
            cpu_s.append(time.thread_time() - began)
            self.judged(outcome.verdicts)
        if measured:
            self.cpu_s.append(cpu_s)
            self.receptions += np.bincount(owners, minlength=len(self.engines))

    def judged(self, verdicts):
        self.verdicts += len(verdicts)

    def hand_over(self, measured):
        pass


class ByRegion(ByAircraft):
    """Strips of longitude. An aircraft starts in the strip of the first receiver to hear it."""

    def __init__(self, edges, site_lon):
        super().__init__(len(edges) + 1)
        self.edges, self.site_lon = edges, site_lon
        self.owner, self.wanted = np.full((2, 1 << 24), -1, np.int8)

    def owners(self, receptions):
        addresses = receptions["head"] & 0xFFFFFF
        new = self.owner[addresses] < 0
        strips = self.edges.searchsorted(self.site_lon[receptions["receiver"][new]])
        self.owner[addresses[new]] = self.wanted[addresses[new]] = strips
        return self.owner[addresses]

    def judged(self, verdicts):
        super().judged(verdicts)
        placed = verdicts[np.isfinite(verdicts["lon"])]
        self.wanted[placed["head"] & 0xFFFFFF] = self.edges.searchsorted(placed["lon"])

    def hand_over(self, measured):
        self.handed_over += measured * int((self.wanted != self.owner).sum())
        self.owner = self.wanted.copy()
        snapshots = [engine.snapshot() for engine in self.engines]
        self.engines = [
            Engine.restore(snapshots, lambda addresses, shard=shard: self.owner[addresses] == shard)
            for shard in range(len(self.engines))
        ]


def designs(counts, site_lon, traffic_lon):
    for count in counts:
        cuts = np.arange(1, count) / count
        yield (count, "aircraft"), ByAircraft(count)
        yield (count, "equal receivers"), ByRegion(np.quantile(site_lon, cuts), site_lon)
        yield (count, "equal traffic"), ByRegion(np.quantile(traffic_lon, cuts), site_lon)


def main(name, counts):
    scenario = replace(SCENARIOS[name], duration_s=DURATION_S, quiet_s=5, seed=1000)
    simulation = Simulation(scenario)
    model = Model.blank(make_sites(*simulation.listed))
    intake, whole, calibrator, tried = Intake(), Engine(), Calibrator(model), {}
    for second, (until, frames, messages) in zip(range(DURATION_S), simulation, strict=False):
        traffic_lon = messages["lon"].repeat(messages["copies"])
        tried = tried or dict(designs(counts, model.sites.places["lon"], traffic_lon))
        ends = until + TICK_S * np.arange(-9, 1)
        for now, part in zip(
            ends, np.split(frames, frames["server_time"].searchsorted(ends[:-1])), strict=True
        ):
            batch = intake.take(part, now)
            calibrator.observe(whole.tick(batch, model, now, now)[1], whole.listening.spans, model)
            for design in tried.values():
                design.tick(batch, model, now, second >= MEASURED_FROM_S)
        model = model.with_parts(**calibrator.publish(until))
        if second % HAND_OVER_EVERY_S == HAND_OVER_EVERY_S - 1:
            for design in tried.values():
                design.hand_over(second >= MEASURED_FROM_S)

    span_s = DURATION_S - MEASURED_FROM_S
    print(
        "shards | design | busiest/mean receptions | the same in CPU | cores | moves/s | verdicts"
    )
    for (count, label), design in tried.items():
        cores = np.sum(design.cpu_s, axis=0) / span_s
        print(
            f"{count} | {label} | {design.receptions.max() / design.receptions.mean():.2f} | "
            f"{cores.max() / cores.mean():.2f} | {cores.sum():.2f} | "
            f"{design.handed_over / span_s:.0f} | {design.verdicts}"
        )


if __name__ == "__main__":
    main(sys.argv[1], [int(count) for count in sys.argv[2:]])
