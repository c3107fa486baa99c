"""Three archivers with real files, in virtual time, behind a made-up pipeline."""

import asyncio
import shutil

import numpy as np
import structlog

from skywatch.cluster.config import Config, Layout, Machine, NodeSpec, Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change, Receiver, Registry
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome
from skywatch.formats.receptions import (
    Header,
    decode_batch,
    decode_header,
    encode_entry,
    first_id_of,
)
from skywatch.formats.tick import Bookmark, Consumed, Progress, Tick, decode_tick, encode_tick
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.shards import Position
from skywatch.live.delivery.steps import Step, encode_step
from skywatch.live.scoring.versions import NO_VERSION, next_version
from skywatch.storage.archive.catalogue import Catalogue
from skywatch.storage.archive.history import History
from skywatch.storage.archive.node import Archiver
from tests.core.intake.streams import START
from tests.live.ingest.made_up import AIRCRAFT, RECEIVERS, random_batch
from tests.storage.log.fake import MACHINES

STEP_S = 3.0
CHECKPOINT_TICKS = 5
RECEPTION_LOGS = ("receptions-0", "receptions-1")


def random_outcome(random, issued, suspect):
    count = random.choice([0, 20], p=[0.2, 0.8])
    verdicts = np.zeros(count, VERDICT)
    for name in VERDICT.names:
        if VERDICT[name].kind == "f":
            verdicts[name] = np.where(random.random(count) < 0.2, np.nan, random.normal(size=count))
        else:
            verdicts[name] = random.integers(0, 3, count)
    verdicts["time"] = issued - random.random(count)
    verdicts["route_lat"][::2] = verdicts["lat"][::2]
    verdicts["head"] = 0x8D000000 | random.choice(AIRCRAFT, count)
    verdicts["body"] = random.integers(0, 2**56, count)
    verdicts["incident"] = verdicts["head"] & 0xFFFFFF == suspect
    used = random.integers(0, 2**53, int(verdicts["used"].sum()))
    return Outcome(issued, f"model-{int(issued) // 7}", verdicts, used, np.zeros(0, LOST), [])


def meaning(log, data):
    """What an entry says, comparable with ==."""
    if log.startswith("receptions"):
        receptions, uptimes, _ = decode_batch(data)
        return decode_header(data), receptions.tolist(), sorted(uptimes.tolist())
    if log.startswith("shard"):
        tick = decode_tick(data)
        outcome, routes = tick.outcome, tick.routes
        rows = outcome.verdicts.tolist(), outcome.receptions.tolist(), routes.verdicts.rows.tolist()
        return tick.progress, outcome.issued, outcome.model, repr(rows)
    return data


class Rig:
    def __init__(self, world, folder):
        self.world, self.random = world, np.random.default_rng(world.random.getrandbits(32))
        self.suspect, self.dispatching, self.skipped_s = 0, True, 0.0
        self.registry, self.nodes = Registry(), {}
        rows = {row: Receiver(f"r{row}", 60, 25, 0, None) for row in range(RECEIVERS)}
        self.registry.apply(Change(receivers=rows))
        specs = [NodeSpec(f"archiver-{m}", Role.ARCHIVER, 0, m, {}) for m in MACHINES]
        specs += [NodeSpec(f"ingest-{i}", Role.INGEST, i, "a", {}) for i in range(2)]
        self.layout = Layout("test", 1, [1], [Machine(m, m, 0) for m in MACHINES], specs)
        self.config = Config(folder=folder, layout=self.layout, password="")
        self.archivers = {
            spec.machine: world.spawn(spec.machine, self._archive) for spec in specs[:3]
        }
        self.pipeline = world.spawn("a", self._produce)
        self.store = world.store("b")

    def now(self):
        return START + asyncio.get_running_loop().time() + self.skipped_s

    def shelf(self, machine):
        return self.config.folder / "data" / f"archiver-{machine}"

    def empty_the_disk(self, machine):
        self.archivers[machine].kill()
        shutil.rmtree(self.shelf(machine))
        self.archivers[machine].revive()

    def files(self, machine):
        root = self.shelf(machine) / "segments"
        return {path.relative_to(root): path.read_bytes() for path in root.glob("*/*/*")}

    def history(self, machine=None):
        """On a machine with no archiver, everything comes over the bus."""
        config = Config(folder=self.config.folder, layout=self.layout, password="", machine=machine)
        return History(config, self.store)

    async def newest(self):
        catalogue = await Catalogue.open(self.store)
        return await catalogue.get(await catalogue.count(surely=True))

    async def first(self, log):
        return await (await self.store.log(log)).first()

    async def assert_nothing_is_lost(self, history):
        names = {name for name, _ in self.world.streams if not name.startswith(("arch", "check"))}
        for name in sorted(names):
            written, log = self.world.entries(name), await history.log(name)
            read = [meaning(name, entry.data) async for entry in log.read(1, len(written))]
            assert read == [meaning(name, data) for data in written], name

    async def _archive(self, store):
        spec = self.layout.node(f"archiver-{store.machine}")
        node = Node(self.config, spec, store, self.registry, structlog.get_logger(), self.now)
        self.nodes[store.machine] = node
        await Archiver(node, await Catalogue.open(store)).run()

    async def _produce(self, store):
        names = (*RECEPTION_LOGS, "cells", "calibration", "alerts")
        writers = {name: await (await store.log(name)).take_over() for name in names}
        headers = [Header(0, self.now(), first_id_of(ingest), 0) for ingest in range(2)]
        await writers["cells"].append(next_version(NO_VERSION, {"cells": np.zeros(3)}, 9, 0.0)[1])
        version = NO_VERSION
        for generation in range(99):
            shard = await (await store.log(f"shard-{generation}-0")).take_over()
            checkpoints = await store.ledger(f"checkpoints-{generation}-0")
            bookmark, sealed = Bookmark(0, await checkpoints.append(b"first"), fresh=True), False
            while not sealed:
                await asyncio.sleep(STEP_S)
                headers = [await self._ingest(writers[n], h) for n, h in zip(names, headers)]  # noqa: B905
                version, data = next_version(
                    version, {"a": self.random.random(4)}, 20, 0.0, cells=1
                )
                await writers["calibration"].append(data)
                if shard.last - bookmark.tick == CHECKPOINT_TICKS:
                    bookmark = Bookmark(shard.last, await checkpoints.append(b"%d" % shard.last))
                now = self.now()
                sealed = (self.registry.layout or self.layout).generation > generation
                consumed = {i: Consumed(writers[names[i]].last, now) for i in range(2)}
                progress = Progress(now, now, consumed, version.number, bookmark, int(sealed))
                outcome = random_outcome(self.random, now, self.suspect)
                await shard.append(encode_tick(Tick(progress, outcome, Regions([]).route(outcome))))
                if self.dispatching:
                    step = Step(now, Position(generation, [shard.last]), [], {}, None)
                    await writers["alerts"].append(encode_step(step))

    async def _ingest(self, writer, last):
        since, through, first_id = last.through, self.now(), last.first_id + last.count
        batch = random_batch(self.random, first_id, since, through - since)
        header = Header(since, through, first_id, len(batch.receptions))
        await writer.append(encode_entry(header, batch, 2))
        return header
