"""Archivers with real files, in virtual time, behind a made-up pipeline."""

import asyncio
import shutil
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import structlog
from msgspec.structs import replace

from skywatch.base.records import join
from skywatch.cluster.config import Config, Layout, Machine, NodeSpec, Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Author, Change, Receiver, Registry
from skywatch.core.engine.outcome import LOST, TRACK_POINT, VERDICT, Outcome, Verdict
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import RECEPTION, SQUITTER
from skywatch.formats.receptions import Header, decode_batch, encode_entry, first_id_of
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.formats.tick import Bookmark, Consumed, Progress, SavedTick, decode_tick, encode_tick
from skywatch.history.archive import node as archiver
from skywatch.history.archive.catalogue import Catalogue, decode_segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.history.models.versions import NO_VERSION, next_version
from skywatch.live.delivery.regions import Regions
from skywatch.storage.log.log import Readable
from tests.core.intake.streams import START
from tests.live.delivery.outcomes import WEST, point
from tests.live.ingest.made_up import AIRCRAFT, RECEIVERS, random_batch
from tests.storage.log.fake import MACHINES

STEP_S = 3.0
CHECKPOINT_TICKS = 5
RECEPTION_LOGS = ("receptions-0", "receptions-1")


def random_outcome(random, issued, heard, suspect=0):
    """Most verdicts name some copies of a message in `heard`, and the rest name anything."""
    count = random.choice([0, 20], p=[0.2, 0.8]) if len(heard) else 0
    verdicts, used = np.zeros(count, VERDICT), [np.zeros(0, np.int64)]
    for name in VERDICT.names:
        if VERDICT[name].kind == "f":
            verdicts[name] = np.where(random.random(count) < 0.2, np.nan, random.normal(size=count))
        elif name != "callsign":
            verdicts[name] = random.integers(0, 3, count)
    verdicts["resolution_km"][verdicts["verdict"] == Verdict.CLEAN] = 2.0
    verdicts["time"] = issued - random.random(count)
    for verdict in verdicts:
        one = random.choice(heard)
        copies = heard["id"][(heard["head"] == one["head"]) & (heard["body"] == one["body"])]
        odd = [np.sort(copies)[:2], copies[::-1], random.integers(0, 2**53, 2)]
        used.append([np.sort(copies), *odd][random.choice(4, p=[0.5, 0.3, 0.1, 0.1])])
        verdict["head"], verdict["body"], verdict["used"] = one["head"], one["body"], len(used[-1])
    verdicts["incident"] = verdicts["head"] & 0xFFFFFF == suspect
    model = f"model-{int(issued) // 7}"
    return Outcome(issued, model, verdicts, np.concatenate(used), np.zeros(0, LOST), [])


def batch_meaning(batch):
    """What a batch says, comparable with ==."""
    return batch.receptions.tolist(), *(sorted(each.tolist()) for each in batch[1:])


def by_aircraft(tables):
    """Rows of verdicts, with each aircraft's in their order."""
    table = pa.concat_tables([ticks_table([]), *tables], promote_options="default")
    return sorted(table.to_pylist(), key=lambda row: row["aircraft"])


class Rig:
    def __init__(self, world, folder, machines=MACHINES, shards=1):
        self.world, self.random = world, np.random.default_rng(world.random.getrandbits(32))
        self.suspect, self.dispatching, self.hearing, self.skipped_s = 0, True, True, 0.0
        self.tracked = 0  # points in each tick
        self.jammed = 0  # an aircraft whose points name an incident, though no verdict does
        self.hearers = 2  # ingest nodes
        self.registry, self.nodes, self.archivers = Registry(), {}, {}
        rows = {row: Receiver(f"r{row}", 60, 25, 0, None) for row in range(RECEIVERS)}
        self.registry.apply(Change(receivers=rows))
        self.layout = Layout("test", 0, [shards], [], [])
        self.config = Config(folder=folder, layout=self.layout, password="")
        self.set_machines(machines)
        self.pipeline = world.spawn("a", self._produce)
        self.store = world.store("b")

    def set_machines(self, machines):
        """Each runs an archiver. The fake cluster has three servers, which they share in turn."""
        specs = [NodeSpec(f"archiver-{m}", Role.ARCHIVER, 0, m, {}) for m in machines]
        specs += [NodeSpec(f"ingest-{i}", Role.INGEST, i, "a", {}) for i in range(2)]
        self.change_layout(machines=[Machine(m, m, 0) for m in machines], nodes=specs)
        for machine in self.archivers.keys() - set(machines):
            self.archivers.pop(machine).kill()
            del self.nodes[machine]
            shutil.rmtree(self.folder(machine))
        for machine in sorted(set(machines) - self.archivers.keys()):
            server = MACHINES[(ord(machine) - ord("a")) % len(MACHINES)]
            self.archivers[machine] = self.world.spawn(server, partial(self._archive, machine))

    def change_layout(self, **changes):
        self.layout = replace(self.layout, version=self.layout.version + 1, **changes)
        self.config = replace(self.config, layout=self.layout)
        self.registry.apply(Change(layout=self.layout))

    def now(self):
        return START + asyncio.get_running_loop().time() + self.skipped_s

    def let_days_pass(self, days):
        """A stop, which counts towards the retention since an administrator then vouches for it."""
        self.skipped_s += days * 86_400
        settings, author = self.registry.settings, Author(self.now(), "somebody")
        self.registry.apply(Change(settings=replace(settings, retention_days=None)))
        self.registry.apply(Change(settings=settings, author=author))

    def folder(self, machine):
        return self.config.folder / "data" / f"archiver-{machine}"

    def empty_the_disk(self, machine):
        self.archivers[machine].kill()
        shutil.rmtree(self.folder(machine))
        self.archivers[machine].revive()

    def files(self, machine):
        root = self.folder(machine) / "segments"
        return {path.relative_to(root): path.read_bytes() for path in root.glob("*/*/*")}

    def held(self, machine):
        return {int(path.name) for path in self.folder(machine).glob("segments/*/*")}

    def thinned(self, machine):
        folder = Folder(self.folder(machine))
        return [each.thinned for s in self.segments() if (each := folder.manifest(s.name))]

    def problems(self):
        return [problem for node in self.nodes.values() for problem in node.problems()]

    def segments(self):
        return [*map(decode_segment, self.world.entries("archive"))]

    def history(self, machine=None):
        """On a machine with no archiver, everything comes over the bus."""
        return History(replace(self.config, machine=machine), self.store, self.registry)

    async def newest(self):
        catalogue = await Catalogue.open(self.store)
        return await catalogue.get(await catalogue.count(surely=True))

    async def first(self, log):
        return await (await self.store.log(log)).first()

    def written_verdicts(self, log, last=None):
        outcomes = [decode_tick(data).outcome for data in self.world.entries(log)[:last]]
        return ticks_table([*enumerate(outcomes, 1)])

    def check_every_trim(self, monkeypatch):
        """Each segment is on two disks when the first of its entries is trimmed."""
        trim, checked = Readable.trim, set()

        async def checking(log, before):
            segments = self.segments()
            ends = [0, *(segment.ends.get(log.name, 0) for segment in segments)]
            assert log.name.startswith("checkpoints") or before <= ends[-1] + 1
            for segment, start in zip(segments, ends, strict=False):
                if start + 1 < before and "check" not in log.name and segment.name not in checked:
                    folders = map(Folder, self.config.folder.glob("data/*"))
                    assert sum(f.sound_bytes(segment.name) is not None for f in folders) >= 2
                    checked.add(segment.name)
            await trim(log, before)

        monkeypatch.setattr(Readable, "trim", checking)

    async def assert_input_is_whole(self, tick):
        """From the archived checkpoint that a replay of this tick would start at."""
        history, ticks = self.history(), self.world.entries("shard-0-0")
        checkpoints = await history.ledger("checkpoints-0-0")
        mark = decode_tick(ticks[tick - 1]).progress.checkpoint
        while not await checkpoints.holds(mark.number):
            mark = decode_tick(ticks[mark.tick - 1]).progress.checkpoint
        receptions = await history.log("receptions-0")
        kept = [batch_meaning(each) async for each in receptions.batches(mark.tick + 1, tick)]
        made = self.world.entries("receptions-0")[mark.tick : tick]
        assert kept == [batch_meaning(decode_batch(each)) for each in made]

    async def assert_nothing_is_lost(self, history):
        for name in sorted({name for name, lane in self.world.streams if lane != "ledger"}):
            written, log = self.world.entries(name), await history.log(name)
            span = 1, len(written)
            if name.startswith("receptions"):
                read = [batch_meaning(batch) async for batch in log.batches(*span)]
                assert read == [batch_meaning(decode_batch(data)) for data in written], name
            elif name.startswith("shard"):
                read = [each.progress async for each in log.summaries(*span)]
                assert read == [decode_tick(data).progress for data in written], name
                read = by_aircraft([each async for each in log.verdicts(*span)])
                assert read == by_aircraft([self.written_verdicts(name, len(written))]), name
            elif name in ("cells", "calibration"):
                assert [entry.data async for entry in log.read(*span)] == written, name

    async def _archive(self, machine, store):
        spec = self.layout.node(f"archiver-{machine}")
        node = Node(self.config, spec, store, self.registry, structlog.get_logger(), self.now)
        self.nodes[machine] = node
        await archiver.run(node)

    async def _produce(self, store):
        names = (*RECEPTION_LOGS, "cells", "calibration", "alerts")
        writers = {name: await (await store.log(name)).take_over() for name in names}
        headers = [Header(0, self.now(), first_id_of(ingest), 0) for ingest in range(2)]
        await writers["cells"].append(next_version(NO_VERSION, {"cells": np.zeros(3)}, 9, 0.0)[1])
        version, heard = NO_VERSION, np.zeros(0, RECEPTION)
        for generation in range(99):
            count, sealed = self.layout.shard_counts[generation], False
            shards = [await _Shard.begin(store, generation, index) for index in range(count)]
            while not sealed:
                await asyncio.sleep(STEP_S)
                for ingest in range(self.hearers * self.hearing):
                    headers[ingest], new = await self._ingest(
                        writers[names[ingest]], headers[ingest]
                    )
                    heard = np.append(heard, new)[-120:]
                arrays = {"a": self.random.random(4)}
                version, data = next_version(version, arrays, 20, 0.0, cells=1)
                await writers["calibration"].append(data)
                now, sealed = self.now(), self.layout.generation > generation
                consumed = {i: Consumed(writers[names[i]].last, now) for i in range(2)}
                for index, shard in enumerate(shards):
                    own = heard[shard_of(heard["head"], count) == index][: 999 * self.hearing]
                    outcome = random_outcome(self.random, now, own, self.suspect)
                    tracked = own["head"][: self.tracked] & 0xFFFFFF
                    points = [point(address, WEST, time=now) for address in tracked]
                    tracks = join(points, TRACK_POINT)
                    tracks["incident"] = tracked == self.jammed
                    outcome = msgspec.structs.replace(outcome, tracks=tracks)
                    await shard.tick(outcome, consumed, version.number, int(sealed))
                if self.dispatching:
                    position = Position(generation, [shard.writer.last for shard in shards])
                    await writers["alerts"].append(encode_step(Step(now, position, [], {}, None)))

    async def _ingest(self, writer, last):
        since, through, first_id = last.through, self.now(), last.first_id + last.count
        batch = random_batch(self.random, first_id, since, through - since)
        receptions = batch.receptions
        receptions["body"] = (receptions["body"] % 2 + int(through) // 6) * 0x1000001
        squitters = np.zeros(min(len(receptions), 3), SQUITTER)
        for name in SQUITTER.names:
            squitters[name] = receptions[name][: len(squitters)]
        squitters["head"] = 0x8D000000 | self.random.choice(AIRCRAFT, len(squitters))
        header = Header(since, through, first_id, len(receptions))
        unplaced = receptions[:2].copy()
        unplaced["id"] = unplaced["stamp"] = 0
        batch = batch._replace(squitters=squitters, unplaced=unplaced)
        await writer.append(encode_entry(header, batch, 2))
        return header, receptions


class _Shard:
    @classmethod
    async def begin(cls, store, generation, index):
        self = cls()
        self.writer = await (await store.log(f"shard-{generation}-{index}")).take_over()
        self._checkpoints = await store.ledger(f"checkpoints-{generation}-{index}")
        self._bookmark = Bookmark(0, await self._checkpoints.append(b"first"), fresh=True)
        return self

    async def tick(self, outcome, consumed, calibration, successors):
        last, now = self.writer.last, outcome.issued
        if last - self._bookmark.tick == CHECKPOINT_TICKS:
            self._bookmark = Bookmark(last, await self._checkpoints.append(b"%d" % last))
        progress = Progress(now, now, consumed, calibration, self._bookmark, successors)
        await self.writer.append(
            encode_tick(SavedTick(progress, outcome, Regions([]).route(outcome)))
        )
