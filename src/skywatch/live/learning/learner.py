"""The learner node. The active one writes the cells log, which its standby would start from.

No verdict waits for it, and it has the lowest priority, so it also takes the second looks.
"""

import asyncio
import time
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.logs import CALIBRATION, CELLS
from skywatch.cluster.node import Node
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import Training, no_training
from skywatch.core.learning.teacher import Calibrator, Learner
from skywatch.core.model.cells import Cells
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites, make_sites
from skywatch.history.models.parts import Models, cell_arrays, read_cells
from skywatch.history.models.versions import Version, Versions, is_whole_next, next_version
from skywatch.live.learning.looker import take_looks
from skywatch.live.scoring.training import FOR_LEARNER, Receiver
from skywatch.storage.log import Duty, Trimmed, Writer

WHOLE_EVERY: Final = 10
BYTES_PER_S: Final = 150_000
CORES: Final = 0.1
"""Every scorer downloads each version, and each is worked out for every receiver. So a large
network's cells are published less often, to stay within these two."""
_LONGEST_REST_S: Final = 90.0  # less than a tally is kept
_STUDY_EVERY_S: Final = 1.0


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
    node.ready()
    while True:
        node.facts["duty"] = "standby"
        async with duty.tenure() as writer:
            node.facts["duty"] = "active"
            last = await Versions(node.store, CELLS).at(writer.last)
            try:
                await _Tenure(node, writer, last).run()
            except* Trimmed:  # we were away so long that the logs have moved on
                node.log.warning("fell behind the calibration log")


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


class _Tenure:
    def __init__(self, node: Node, writer: Writer, last: Version) -> None:
        self._node, self._writer, self._last = node, writer, last
        self._models = Models(node.store)
        self._paid_off = 0.0

    async def run(self) -> None:
        if not self._last.number:
            seed = await asyncio.to_thread(seed_model, self._node, self._node.registry.sites())
            await self._publish(seed.sites, seed.cells, 0.0)
        calibrations = await self._node.store.log(CALIBRATION)
        await self._models.at(max(await calibrations.last_hint(), 1))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._models.keep_current(lambda: float("inf")))
            tasks.create_task(take_looks(self._node))
            async with self._node.store.bus.subscribe(FOR_LEARNER) as inbox:
                await self._learn(Receiver(inbox))

    async def _learn(self, receiver: Receiver) -> None:
        sites, cells = read_cells(self._last)
        learner = Learner(Model.blank(sites).with_parts(cells=cells))

        def study(notes: list[tuple[Training, Array]], model: Model) -> None:
            for training, spans in notes:
                learner.observe(training, spans, model)

        while True:
            await asyncio.sleep(_STUDY_EVERY_S)
            await self._node.way.give()
            model, notes = self._models.current.model, receiver.drain(len(sites.ids))
            if len(model.sites.ids) == len(sites.ids):  # else the calibrator has yet to add some
                await asyncio.to_thread(study, notes, model)
            joined = len(self._node.registry.receivers) > len(sites.ids)
            if joined:
                sites = self._node.registry.sites()
                learner.add_sites(sites)
            if joined or receiver.now >= max(learner.due, self._paid_off):
                began_s = time.process_time()
                parts = await asyncio.to_thread(learner.publish, receiver.now)
                await self._publish(sites, parts["cells"], receiver.now)
                rest_s = min((time.process_time() - began_s) / CORES, _LONGEST_REST_S)
                self._paid_off = max(self._paid_off, receiver.now + rest_s)

    async def _publish(self, sites: Sites, cells: Cells, now: float) -> None:
        version, entry = await asyncio.to_thread(next_cells, self._last, sites, cells, now)
        await self._writer.append(entry)
        self._last, self._paid_off = version, now + len(entry) / BYTES_PER_S
        self._node.facts["cells"] = version.number
