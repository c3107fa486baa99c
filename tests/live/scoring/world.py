"""The production scorers and teachers on simulated storage, fed by a small simulated sky."""

import asyncio
import contextlib
import functools
import itertools
import random
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow as pa

from skywatch.cluster.config import Config, Machine, Role
from skywatch.cluster.logs import reception_log, shard_log
from skywatch.cluster.node import Node
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.registry import Change, Operator, Receiver, Registry, pack_region
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S
from skywatch.formats.receptions import Header, encode_entry, first_id_of, numbered
from skywatch.formats.tick import decode_tick
from skywatch.live.ingest.for_scorers.slices import SliceServer
from skywatch.live.learning import calibrator, learner
from skywatch.live.scoring import scorer
from skywatch.storage.log import Fenced
from skywatch.testbed.simulator.scenario import Attack, Jamming, Scenario, Spoof
from skywatch.testbed.simulator.simulation import START, Simulation
from tests.storage.log.fake import MACHINES, now
from tests.storage.log.virtual import wait
from tests.support.cluster import WORLD

SKY = Scenario(
    receivers=24,
    aircraft=16,
    copies=9,
    duration_s=45,
    other_frames=0.5,
    quiet_s=8,
    jamming=Jamming(Attack(Spoof.JUMP, 900), aircraft=4, dropout=0, after_s=2),
)
INGESTS = 2
ROLES = {Role.SCORER: scorer, Role.CALIBRATOR: calibrator, Role.LEARNER: learner}


@functools.cache
def sky():
    """The simulation, and each ingest node's batch for every tick."""
    simulation = Simulation(SKY)
    frames = np.concatenate([second.frames for second in simulation], dtype=None)
    ticks = np.ceil((frames["server_time"] - START) / TICK_S)
    batches = []
    for ingest in range(INGESTS):
        intake, own = Intake(), frames["receiver"] % INGESTS == ingest
        batches.append(
            [
                intake.take(frames[own & (ticks == tick)], START + tick * TICK_S)
                for tick in range(1, round(150 / TICK_S))
            ]
        )
    return simulation, batches


@functools.cache
def entries(ingest):
    """Each tick's entry, or None if it has nothing to record."""
    first_id, since, made = first_id_of(ingest), START, []
    for tick, batch in enumerate(sky()[1][ingest], 1):
        header = Header(since, START + tick * TICK_S, first_id, len(batch.receptions))
        batch = batch._replace(receptions=numbered(batch.receptions, first_id, 2))
        made.append(encode_entry(header, batch, 2) if any(map(len, batch)) else None)
        first_id, since = first_id + header.count, header.through if made[-1] else since
    return made


def receivers():
    return [Receiver(*row, None) for row in zip(*map(list, sky()[0].listed), strict=True)]


class Cluster:
    def __init__(self, world, shards=2, known=SKY.receivers, folder=Path("/nonexistent")):
        random.seed(world.random.random())
        self.world, self.nodes, self.views, self.warnings = world, {}, {}, []
        self.folder = folder
        self.slow_until_s = dict.fromkeys(range(INGESTS), 0.0)  # it commits nothing until then
        machines = [Machine(name, name, 7400) for name in MACHINES]
        self.layout = plan.plan(machines, SKY.receivers, shards)
        self.registry = Registry()
        self.registry.confirm = lambda: wait("confirm")  # every node shares this one
        operator = Operator("world", pack_region({"type": "Polygon", "coordinates": WORLD}))
        self.registry.apply(Change(dict(enumerate(receivers()[:known])), operators=[operator]))
        self.start(Role.INGEST, *ROLES)

    def start(self, *roles):
        for spec in self.layout.nodes:
            if spec.role in roles:
                run = functools.partial(self._run, self.layout, spec)
                self.nodes[spec.name] = self.world.spawn(spec.machine, run)

    def reshard(self, shards):
        """Start the new generation's scorers, and leave the old ones running."""
        self.layout = changes.with_shards(self.layout, shards)
        self.start(Role.SCORER)

    def active(self, prefix):
        names = (name for name, view in self.views.items() if view.facts.get("duty") == "active")
        return next(name for name in names if name.startswith(prefix))

    def ticks(self, shard=0, generation=0):
        return [decode_tick(entry) for entry in self.world.entries(shard_log(generation, shard))]

    def all_ticks(self):
        """In an order that keeps each aircraft's."""
        counts = enumerate(self.layout.shard_counts)
        return [tick for g, count in counts for s in range(count) for tick in self.ticks(s, g)]

    def verdicts(self) -> pa.Table:
        return verdict_table(*(tick.outcome for tick in self.all_ticks()))

    async def settle(self, after_s=SKY.duration_s + 5, limit_s=90):
        """Wait until the sky is empty, and every scorer says that it is at full strength."""
        await asyncio.sleep(max(after_s - now(), 0))
        scorers = [spec.name for spec in self.layout.with_role(Role.SCORER)]
        for _ in range(limit_s):
            await asyncio.sleep(1)
            problems = {name: self.views[name].problems() for name in scorers}
            if not any(problems.values()):
                return
        raise AssertionError(problems)

    async def _run(self, layout, spec, store):
        if spec.role is Role.INGEST:
            return await _record(store, spec.index, self.slow_until_s)
        config = Config(folder=self.folder, layout=layout, password="")
        log = SimpleNamespace(
            info=lambda *_, **__: None, warning=lambda _, **why: self.warnings.append(why)
        )
        view = self.views[spec.name] = Node(
            config, spec, store, self.registry, log, lambda: START + now()
        )
        return await ROLES[spec.role].run(view)


async def _record(store, ingest, slow_until_s):
    """An ingest node whose feeders resend, so that it writes every entry, however late."""
    log = await store.log(reception_log(ingest))
    while True:
        with contextlib.suppress(Fenced):
            writer = await log.take_over()
            slices = SliceServer(store, ingest, store.machine, writer.last)
            serving = asyncio.create_task(slices.serve())
            try:
                await _write(writer, slices, ingest, slow_until_s)
            finally:
                serving.cancel()


async def _write(writer, slices, ingest, slow_until_s):
    number, made = 0, entries(ingest)
    for tick in itertools.count(1):
        entry = made[tick - 1] if tick <= len(made) else None
        number += entry is not None
        await asyncio.sleep(max(tick * TICK_S, slow_until_s[ingest]) - now())
        if number > writer.last:
            slices.add(await writer.append(entry), entry)
        elif entry is None and number == writer.last:
            await slices.publish_watermark(START + tick * TICK_S)
