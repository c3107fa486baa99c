"""What one second look costs in a fifth of `world`: 12,000 receivers, and 180 s of their record.

    python benchmarks/look_cost.py SEED COUNT...

Each look is at so many thinly heard, honest aircraft. With a count of 0 it is at those that were
spoofed, as if no verdict had told of them. Recording takes five minutes and 4 GiB.
"""

import asyncio
import sys
import time
from dataclasses import replace

import numpy as np
import pyarrow as pa

from skywatch.core.engine.engine import Engine
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.core.second_look.look import take
from skywatch.core.second_look.planning import Look
from skywatch.formats import receptions
from skywatch.history.archive.tables.frames import among
from skywatch.history.archive.tables.verdicts import replaced, ticks_table
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import Simulation

SHARDS = 12
FIFTH = replace(
    SCENARIOS["world"], receivers=12_000, aircraft=6000, hubs=1, hub_receivers=1500,
    hub_aircraft=900, other_frames=0, duration_s=190, quiet_s=40,
)  # fmt: skip


class Record(Engine):
    """Keeps its input as a reception log does, and gives it to a look."""

    def __init__(self):
        super().__init__()
        self.entries, self.outcomes, self.next_id, self.wanted = [], [], 0, frozenset()

    def tick(self, batch, model, now, issued, **rest):
        batch = batch._replace(receptions=receptions.numbered(batch[0], self.next_id, SHARDS))
        header = receptions.Header(now, now, self.next_id, len(batch.receptions))
        self.entries.append(receptions.encode_entry(header, batch, SHARDS))
        self.next_id += header.count
        results = super().tick(batch, model, now, issued, **rest)
        self.outcomes.append(results[0])
        return results

    async def read(self, receivers, take):
        own = among(self.wanted), np.array([*self.wanted], np.uint32)
        for entry in self.entries:
            if receivers is None:
                await take(receptions.decode_aircraft(entry, *own))
            else:
                await take(receptions.decode_batch(entry))

    async def verdicts(self, aircraft):
        table = ticks_table([*enumerate(self.outcomes)], aircraft)
        table = replaced(table, "verdict", pa.repeat("insufficient_coverage", len(table)))
        return replaced(table, "resolution_km", pa.nulls(len(table), pa.float64()))

    async def work(self, step):
        return step()


async def main(seed, *counts):
    simulation, record = Simulation(replace(FIFTH, seed=seed)), Record()
    pipeline, start = Pipeline(Model.blank(make_sites(*simulation.listed))), int(simulation.start)
    pipeline._engine = record
    told = {
        int(c.aircraft, 16) for o in pipeline.run(s[1] for s in simulation) for c in o.incidents
    }
    rows = np.concatenate([each.verdicts[["head", "used"]] for each in record.outcomes[900:1000]])
    heard, owners = np.unique(rows["head"] & 0xFFFFFF, return_inverse=True)
    thin = heard[np.bincount(owners, rows["used"]) < 12 * np.bincount(owners)]
    spoofed = {each.aircraft for each in simulation.episodes if 45 < each.onset - start < 150}
    for count in counts:
        chosen = np.random.default_rng(1).choice(np.setdiff1d(thin, [*told]), count, replace=False)
        record.wanted, began = frozenset(chosen.tolist() or spoofed), time.process_time()
        results = take(Look(start + 10, start + 190, record.wanted), record, pipeline.model)
        found = {alert.aircraft async for each in results for alert in each.found}
        print(
            f"{len(record.wanted)} aircraft: {time.process_time() - began:.0f} processor seconds,",
            f"{len(found)} found, and {len(told & record.wanted)} alerted live",
        )


if __name__ == "__main__":
    asyncio.run(main(*map(int, sys.argv[1:])))
