"""Times each part of one scorer's work, with no cluster, and prints a digest of its verdicts.

    python benchmarks/scorer.py FOLDER [WORLD...] [--seed N] [--twice]

The first run simulates each world, learns from all of it, and keeps one shard's input and every
model version in FOLDER. With `--twice`, each receiver feeds two ingest nodes.
"""

import argparse
import asyncio
import hashlib
import json
import pickle
import time
from collections import Counter
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from skywatch.cluster.logs import CALIBRATION, CELLS, Shard
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sharding import shard_of
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import TICK_S, Batch, joined
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.receptions import Header, encode_entry, first_id_of, numbered
from skywatch.formats.tick import Bookmark, Progress, SavedTick, decode_tick, encode_tick
from skywatch.history.models.parts import Models, calibration_arrays, cell_arrays
from skywatch.history.models.versions import NO_VERSION, next_version
from skywatch.live.delivery.regions import Regions
from skywatch.live.learning.calibrator import WHOLE_EVERY
from skywatch.live.scoring.agreement import agree
from skywatch.live.scoring.inputs import read_slice
from skywatch.offline.pipeline import Pipeline
from skywatch.storage.log import Entry
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import START, Simulation

SECONDS, UNTIMED_S = 65, 45
HUB = replace(SCENARIOS["growth"], receivers=1501, aircraft=900, hub_copies=340)
WORLDS = {
    "peak": (SCENARIOS["peak"], 3, 0.2),
    "growth": (SCENARIOS["growth"], 12, 0.4),
    "world": (replace(SCENARIOS["world"], other_frames=0), 12, 0.4),
    "hub": (HUB, 3, 0.2),
}
"""Each with its number of shards, which is also that of its ingest nodes, and their tick."""


class Recorder(Pipeline):
    def __init__(self, model, shards):
        super().__init__(model)
        self.ticks, self.logs = [], {CALIBRATION: [], CELLS: []}
        self._shards, self._saved, self._last = shards, None, dict.fromkeys(self.logs, NO_VERSION)

    def judge(self, batch, now):
        if (model := self.model) is not self._saved:
            if not self._saved or model.cells is not self._saved.cells:
                self._save(CELLS, cell_arrays(model.sites, model.cells), now)
            self._save(CALIBRATION, calibration_arrays(model), now)
        self._saved = model
        own = batch.only(lambda addresses: shard_of(addresses, self._shards) == 0)
        self.ticks.append((now, own, len(self.logs[CALIBRATION])))
        return super().judge(batch, now)

    def _save(self, log, arrays, now):
        cells = len(self.logs[CELLS])
        self._last[log], entry = next_version(self._last[log], arrays, WHOLE_EVERY, now, cells)
        self.logs[log].append(entry)


def record(scenario, shards, path):
    simulation = Simulation(replace(scenario, duration_s=SECONDS, quiet_s=UNTIMED_S))
    recorder = Recorder(Model.blank(make_sites(*simulation.listed)), shards)
    for outcome in recorder.run(second.frames for second in simulation):
        if outcome.issued >= START + SECONDS:
            break
    path.with_suffix(".json").write_text(json.dumps(simulation.operators))
    path.write_bytes(pickle.dumps((recorder.ticks, recorder.logs)))


class Log(list):
    async def get(self, number):
        return Entry(number, self[number - 1], epoch=0)

    async def read(self, first, last):
        for number in range(first, last + 1):
            yield await self.get(number)


class Logs(dict):
    async def log(self, name):
        return Log(self[name])


def entries(batch, now, ingests, twice):
    """A tick of each ingest node's log."""
    for ingest in range(ingests):
        parts = []
        for connection in range(1 + twice):
            node = (ingest + connection) % ingests
            parts.append(Batch(*(rows[rows["receiver"] % ingests == node] for rows in batch)))
            parts[-1].receptions["connection"] = connection
            parts[-1].receptions["server_time"] += 0.02 * connection
        own, first = joined(parts), first_id_of(ingest) + round(1e7 * (now - START))
        own = own._replace(receptions=numbered(own.receptions, first))
        yield encode_entry(Header(0.0, now, first, len(own.receptions)), own, 1)


class Stopwatch(Counter):
    @contextmanager
    def __call__(self, part):
        began = time.process_time_ns()
        yield
        self[part] += time.process_time_ns() - began


async def measure(path, ingests, tick_s, twice):
    steps, logs = pickle.loads(path.read_bytes())
    ticks, count = [], round(tick_s / TICK_S)
    for first in range(0, len(steps), count):
        times, batches, versions = zip(*steps[first : first + count], strict=True)
        payloads = [*entries(joined(batches), times[-1], ingests, twice)]
        ticks.append((times[-1], payloads, versions[-1]))
    engine, models, regions = Engine(), Models(Logs(logs)), Regions.read(path.with_suffix(".json"))
    timed, counts, saved = Stopwatch(), Counter(), []
    for now, payloads, calibration in ticks:
        if now <= START + UNTIMED_S:
            timed, counts = Stopwatch(), Counter()
        with timed("input"):
            batch = joined(read_slice(1, each, Shard(0, 0, 1)).batch for each in payloads)
        with timed("model"):
            model = await models.at(calibration)
        with timed("engine"):
            outcome, _ = engine.tick(batch, model, now, now)
        with timed("writer"):
            progress = Progress(now, now, {}, calibration, Bookmark(0, 0))
            saved.append(encode_tick(SavedTick(progress, outcome, regions.route(outcome))))
        with timed("standby"):
            assert agree(decode_tick(saved[-1]).outcome, outcome)
        counts["receptions"] += len(batch.receptions) // (1 + twice)
        counts["messages"] += (outcome.verdicts["revision"] == 0).sum()
    return timed, counts, saved


def digest(saved):
    ticks = [decode_tick(entry) for entry in saved]
    table = verdict_table(*(tick.outcome for tick in ticks)).drop_columns("model").combine_chunks()
    routes = [
        (tick.routes.verdicts.operators, tick.routes.verdicts.rows.tolist()) for tick in ticks
    ]
    return hashlib.sha256(repr((table.to_pydict(), routes)).encode()).hexdigest()[:12]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("worlds", nargs="*", default=[*WORLDS])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--twice", action="store_true")
    args = parser.parse_args()
    args.folder.mkdir(parents=True, exist_ok=True)
    for name in args.worlds:
        (scenario, shards, tick_s), path = WORLDS[name], args.folder / f"{name}-{args.seed}.pickle"
        if not path.exists():
            record(replace(scenario, seed=args.seed), shards, path)
        timed, counts, saved = asyncio.run(measure(path, shards, tick_s, args.twice))
        parts = ", ".join(f"{part} {ns / counts['receptions']:.0f}" for part, ns in timed.items())
        copies = counts["receptions"] / counts["messages"]
        print(f"{name}, {copies:.0f} copies, {digest(saved)}: ns a reception: {parts}", flush=True)


if __name__ == "__main__":
    main()
