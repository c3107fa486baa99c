"""The learner node. The one on duty writes the cells log, which any other would start from.

Learners share out a large network's regions as calibrators do. No verdict waits for them, and they
have the lowest priority, so each also takes its regions' second looks.
"""

import asyncio
import math
import time
from contextlib import suppress
from typing import Final

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.cluster.logs import CALIBRATION, CELLS
from skywatch.cluster.node import Node
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import Training, no_training
from skywatch.core.learning.regions.division import Division, is_large
from skywatch.core.learning.regions.joining import CellTables
from skywatch.core.learning.teacher import Calibrator, Learner
from skywatch.core.model.cells import Cells
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites, make_sites
from skywatch.history.models.parts import Models, cell_arrays, read_cells
from skywatch.history.models.versions import Version, Versions, is_whole_next, next_version
from skywatch.live.learning.contributions import Contributions, Part, Tray
from skywatch.live.learning.looker import take_looks
from skywatch.live.learning.pool import Pool, Post, keep_running
from skywatch.live.scoring.training import FOR_LEARNER, Receiver, division_in_force, subject_of
from skywatch.storage.log import Duty, Trimmed, Writer

WHOLE_EVERY: Final = 10
BYTES_PER_S: Final = 150_000
CORES: Final = 0.1
"""Every scorer downloads each version, and each is worked out for every receiver. So a large
network's cells are published less often, to stay within these two."""
_LONGEST_REST_S: Final = 90.0  # less than a tally is kept
_STUDY_EVERY_S: Final = 1.0
_PATIENCE_S: Final = 10.0  # for the other regions' parts


def warm(teacher: type[Calibrator | Learner] = Learner) -> None:
    """With two receivers, since a column of one row is contiguous, and so of another type."""
    model = Model.blank(make_sites(["one", "two"], [0.0, 0.1], [0.0, 0.0], [0.0, 0.0]))
    warming = teacher(model)
    warming.observe(no_training(), np.zeros(2, SPAN), model)
    warming.publish(1.0)


async def run(node: Node) -> None:
    log = await node.store.log(CELLS)
    rank = node.group.index(node.spec)
    duty = Duty(node.store.bus, log, rank, hands_back=node.hands_back, beat_s=0.6)
    office = _Office(node)
    node.ready()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(office.pool.run())
        tasks.create_task(keep_running(office.spells, office.learn))
        while True:
            node.facts["duty"] = "standby"
            async with duty.tenure() as writer:
                node.facts["duty"] = "active"
                last = await Versions(node.store, CELLS).at(writer.last)
                with (
                    office.pool.dealing(writer.epoch),
                    office.contributions.collected(_PATIENCE_S) as tray,
                ):
                    try:
                        await _Tenure(office.pool, writer, last, tray).run()
                    except* Trimmed:  # we were away so long that the logs have moved on
                        node.log.warning("fell behind the logs")


async def follow(node: Node, models: Models) -> None:
    """Keep the newest version current, whatever is trimmed meanwhile."""
    log = await node.store.log(CALIBRATION)
    while True:
        with suppress(Trimmed):
            await models.at(max(await log.last_hint(), 1))
            await models.keep_current(lambda: math.inf)


def seed_model(node: Node, sites: Sites) -> Model:
    """What a cluster that has published nothing starts from."""
    folder = node.config.seed_model
    return Model.load(folder).for_sites(sites) if folder else Model.blank(sites)


def next_cells(last: Version, sites: Sites, cells: Cells, now: float) -> tuple[Version, bytes]:
    """Only a learner that takes over needs the experience, so only whole entries renew it."""
    kept = last.arrays.get("experience", cells.experience)
    if not is_whole_next(last, WHOLE_EVERY) and kept.shape == cells.experience.shape:
        cells = cells._replace(experience=kept)
    return next_version(last, cell_arrays(sites, cells), WHOLE_EVERY, now)


class _Office:
    """All of the node that outlasts a spell of duty."""

    def __init__(self, node: Node) -> None:
        self._node, self._models = node, Models(node.store, judges=False, learns=True)
        self.pool = Pool(node, self._division)
        self.contributions = Contributions(self.pool)

    def spells(self) -> list[int]:
        """Names the spell in which it may have something to learn, if it is in one."""
        if is_large(len(self._node.registry.receivers)):
            return [0]
        return [self.pool.epoch] if self.pool.epoch else []

    async def learn(self, _spell: int) -> None:
        self._models = Models(self._node.store, judges=False, learns=True)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow(self._node, self._models))
            tasks.create_task(take_looks(self._node, self._holds))
            await keep_running(self.pool.posts, self._attend)

    def _division(self) -> Division | None:
        saved = getattr(self._models, "current", None)
        return saved and division_in_force(saved.model.sites)

    def _holds(self, receivers: Array) -> Array:
        """Which of them are at home in this node's regions."""
        homes = division.homes if (division := self._division()) else np.zeros(1)
        return np.isin(homes.take(receivers, mode="clip"), [it.region for it in self.pool.posts()])

    async def _attend(self, post: Post) -> None:
        parts = asyncio.Queue[Part]()
        async with (
            self._node.store.bus.subscribe(subject_of(FOR_LEARNER, *post)) as inbox,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self.contributions.forward(post, parts))
            await self._take_rounds(post, Receiver(inbox), parts)

    async def _take_rounds(
        self, post: Post, receiver: Receiver, parts: asyncio.Queue[Part]
    ) -> None:
        models, paid_off = self._models, 0.0
        student: _Student | None = None
        while True:
            await asyncio.sleep(_STUDY_EVERY_S)
            await self._node.way.give()
            model = models.current.model
            if (division := division_in_force(model.sites)).drawing != post.drawing:
                continue
            student = student or await asyncio.to_thread(_Student, model, post)
            await asyncio.to_thread(student.study, receiver.drain(len(model.sites.ids)), model)
            if receiver.now >= max(student.learner.due, paid_off, self.pool.deal.resting_until):
                cells, took_s = await asyncio.to_thread(student.revise, receiver.now)
                parts.put_nowait(Part(cells._asdict(), receiver.now))
                rest_s = took_s * len(division.regions) / CORES
                paid_off = receiver.now + min(rest_s, _LONGEST_REST_S)


class _Student:
    """Learns one region."""

    def __init__(self, model: Model, post: Post) -> None:
        self.learner = Learner(model, division_in_force(model.sites), post.region)
        self._sites = len(model.sites.ids)

    def study(self, notes: list[tuple[Training, Array]], model: Model) -> None:
        if len(model.sites.ids) > self._sites:
            self.learner.add_sites(model.sites, division_in_force(model.sites))
            self._sites = len(model.sites.ids)
        for training, spans in notes:
            self.learner.observe(training, spans, model)

    def revise(self, now: float) -> tuple[Cells, float]:
        """The next cells, and the processor time that they took."""
        began_s = time.thread_time()
        return self.learner.publish(now)["cells"], time.thread_time() - began_s


class _Tenure:
    """One spell of duty."""

    def __init__(self, pool: Pool, writer: Writer, last: Version, tray: Tray) -> None:
        self._pool, self._node, self._writer = pool, pool.node, writer
        self._last, self._tray = last, tray

    async def run(self) -> None:
        if not self._last.number:
            seed = await asyncio.to_thread(seed_model, self._node, self._node.registry.sites())
            await self._publish(seed.sites, seed.cells, 0.0)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._tray.receive())
            tasks.create_task(self._watch_registry())
            sites, cells = read_cells(self._last)
            joiner = CellTables(cells, division_in_force(sites))
            while True:
                parts = await self._tray.take(len(joiner.division.regions))
                if len(self._node.registry.receivers) > len(sites.ids):
                    sites = self._node.registry.sites()
                if (division := division_in_force(sites)).drawing != joiner.division.drawing:
                    joiner = CellTables(cells, division)
                joiner.division = division
                own = {
                    post.region: Cells(**part.arrays)
                    for post, part in parts.items()
                    if post.drawing == division.drawing
                }
                if own or len(sites.ids) > len(cells.coverage):
                    cells = await asyncio.to_thread(joiner.joined, cells, own)
                    made = max((part.made for part in parts.values()), default=0.0)
                    await self._publish(sites, cells, made)

    async def _watch_registry(self) -> None:
        """A new receiver counts for nothing until the cells list it."""
        while True:
            await asyncio.sleep(_STUDY_EVERY_S)
            if len(self._node.registry.receivers) > len(self._last.arrays["ids"]):
                self._tray.call_for_version(0.0)

    async def _publish(self, sites: Sites, cells: Cells, now: float) -> None:
        version, entry = await asyncio.to_thread(next_cells, self._last, sites, cells, now)
        await self._writer.append(entry)
        self._last, self._node.facts["cells"] = version, version.number
        resting_until = version.stamp.made + len(entry) / BYTES_PER_S
        self._pool.deal = replace(self._pool.deal, resting_until=resting_until)
