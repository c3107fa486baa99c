"""The calibrator node, which writes the calibration log: a model version a second, if any
traffic is heard.

The standby learns nothing. It follows the log, and at a takeover goes on from the last version.
"""

import asyncio
import math
from contextlib import suppress
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.logs import CALIBRATION, CELLS
from skywatch.cluster.node import Node
from skywatch.core.coverage.roll import Roll
from skywatch.core.engine.samples import Training
from skywatch.core.learning.aircraft import new_table
from skywatch.core.learning.auditions import Auditions
from skywatch.core.learning.clocks.offsets import corrections, differences
from skywatch.core.learning.clocks.sites import warm_fits
from skywatch.core.learning.clocks.tracks import new_tracks
from skywatch.core.learning.clocks.window import empty_window
from skywatch.core.learning.teacher import Calibrator, on_probation
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState, describe_set_aside
from skywatch.core.model.sites import make_sites
from skywatch.history.models.parts import Models, Saved, read_cells
from skywatch.history.models.versions import Version, Versions, next_version
from skywatch.live.learning import learner, surveyor
from skywatch.live.learning.pace import Pace
from skywatch.live.learning.volunteers import Desk, rows_on_probation
from skywatch.live.scoring.training import FOR_CALIBRATOR, Receiver
from skywatch.migrations.clocks import as_written
from skywatch.storage.log import Duty, Log, Trimmed, Writer

WHOLE_EVERY: Final = 60
_BEHIND: Final = "behind"
_GATHER_S: Final = 0.1  # for the other shards' samples of the same second


def warm() -> None:
    learner.warm(Calibrator)
    warm_fits()
    surveyor.warm()
    _warm_offsets()
    Calibrator(Model.blank(make_sites(["warm"], [0.0], [0.0], [0.0]))).resume(1.0, 1.0)


def _warm_offsets() -> None:
    table = new_table(corrections.CORRECTION, 1)
    tracks = new_tracks(make_sites(["warm"], [0.0], [0.0], [0.0]).places, 0)
    corrections.note(table, np.ones(1, np.int64), np.zeros((1, 2)), 1.0)
    corrections.apply(table, empty_window(1), tracks, np.arange(1), 1.0, False)
    thinned = np.zeros(4, np.int64)[::2]  # as a large district's members are
    differences.observed(empty_window(1), tracks, thinned, 1.0)


async def run(node: Node) -> None:
    log = await node.store.log(CALIBRATION)
    models = Models(node.store)
    await _start(node, models, await log.last_hint())
    student = _Student(node, models)
    # A takeover costs a few seconds of learning, and handing the duty back would gain nothing.
    rank = node.group.index(node.spec)
    duty = Duty(node.store.bus, log, rank, hands_back=lambda: False, beat_s=0.5)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(student.follow_cells())
        tasks.create_task(student.attend())
        tasks.create_task(surveyor.map_coverage(node, student.roll, lambda: student.model))
        tasks.create_task(student.desk.answer())
        tasks.create_task(student.desk.end_probations())
        node.ready()
        while True:
            for name in "usable_clocks", "set_aside", "calibration", "lag_s":
                node.facts.pop(name, None)
            node.facts["duty"], student.tenure = "standby", None
            following = tasks.create_task(_follow(models, log))
            async with duty.tenure() as writer:
                following.cancel()
                node.facts["duty"] = "active"
                last = await Versions(node.store, CALIBRATION).at(writer.last)
                await _start(node, models, last.number)
                student.tenure = await asyncio.to_thread(
                    _Tenure, node, models.current, last.stamp.made, student.auditions
                )
                await student.tenure.publish(writer, last)


async def _start(node: Node, models: Models, calibration: int) -> None:
    """Make this version the current one, or the seed if there is none."""
    if calibration:
        await models.at(calibration)
        return
    sites, cells = read_cells(await Versions(node.store, CELLS).at(1))
    seed = await asyncio.to_thread(learner.seed_model, node, sites)
    seed.radios["state"][rows_on_probation(node.registry, len(sites.ids))] = RadioState.PROBATION
    models.current = Saved(0, 1, seed.with_parts(cells=cells))


async def _follow(models: Models, log: Log) -> None:
    while True:
        with suppress(Trimmed):
            await models.at(max(await log.last_hint(), 1))
            await models.keep_current(lambda: math.inf)


class _Student:
    """Takes the samples, on duty or not, since the coverage map and the volunteers need some."""

    def __init__(self, node: Node, models: Models) -> None:
        self._node, self._models, self._cells = node, models, models.current.cells
        self._offered: Version | None = None
        self.tenure: _Tenure | None = None
        self.model = models.current.model  # the newest, but never with fewer sites than before
        self.roll, self.auditions = Roll(), Auditions(np.zeros(0, np.int64))
        self.desk = Desk(node, self.auditions, lambda: self.model)

    async def follow_cells(self) -> None:
        log = await self._node.store.log(CELLS)
        while True:
            with suppress(Trimmed):
                newest = max(await log.last_hint(), self._cells)
                async for version in Versions(self._node.store, CELLS).follow(newest):
                    self._offered, self._cells = version, version.number

    async def attend(self) -> None:
        async with self._node.store.bus.subscribe(FOR_CALIBRATOR) as inbox:
            receiver, pace, uptime = Receiver(inbox), Pace(), asyncio.get_running_loop().time
            while True:
                await receiver.wait()
                await asyncio.sleep(_GATHER_S)
                tenure = self.tenure
                if not tenure:
                    self._adopt(self._models.current.model)
                began = uptime()
                if notes := receiver.drain(len((tenure or self).model.sites.ids), pace.one_in):
                    await asyncio.to_thread(self._study, tenure, notes, receiver.now)
                if tenure:
                    await tenure.revise_if_due(self._offered, bool(notes), receiver.now)
                    self._adopt(tenure.model)
                pace.note_round(began, uptime())
                self._node.alarms.pop(_BEHIND, None)
                if pace.is_behind:
                    self._node.alarms[_BEHIND] = (
                        "the calibrator cannot keep up and skips samples, so clocks are coarser "
                        "and alerts may be slower; give its machine more processor time"
                    )

    def _adopt(self, model: Model) -> None:
        if len(model.sites.ids) >= len(self.model.sites.ids):
            self.model = model

    def _study(
        self, tenure: "_Tenure | None", notes: list[tuple[Training, Array]], now: float
    ) -> None:
        if not tenure:
            self.auditions.rows = on_probation(self.model.radios)
        for training, spans in notes:
            if tenure:
                tenure.study(training, spans, now)
            else:
                self.auditions.take_out(training, self.model)
            self.roll.observe(training.prompt.messages)
            self.roll.sight(training.sightings)
            self.desk.recollection.observe(training.prompt)


class _Tenure:
    """One spell of duty, from a version that was `made` at some time."""

    def __init__(self, node: Node, start: Saved, made: float, auditions: Auditions) -> None:
        self._node, self._calibrator = node, Calibrator(start.model, auditions)
        self.model, self._cells, self._made = start.model, start.cells, made
        self._resumed = False
        self._probation_as_of = 0, 0  # the registry's version, and the number of sites
        self._revised = asyncio.Event()

    def study(self, training: Training, spans: Array, now: float) -> None:
        self._resume(now)
        self._calibrator.observe(training, spans, self.model)

    async def revise_if_due(self, cells: Version | None, studied: bool, now: float) -> None:
        """Samples that name new sites are no use until the cells that list them are adopted."""
        new = cells if cells and cells.number > self._cells else None
        if (studied or new) and now >= self._calibrator.due:
            self.model = await asyncio.to_thread(self._revise, new, now)
            self._cells, self._made = new.number if new else self._cells, now
            self._node.facts["usable_clocks"] = int(np.count_nonzero(self.model.clocks["island"]))
            lines = describe_set_aside(self.model.sites.ids, self.model.radios)
            self._node.facts["set_aside"] = " ".join(lines) or 0
            self._revised.set()

    async def publish(self, writer: Writer, last: Version) -> None:
        while True:
            if last.number:  # the first is published at once, since no shard can tick without it
                await self._revised.wait()
            self._revised.clear()
            arrays = {name: getattr(self.model, name) for name in ("clocks", "radios", "zones")}
            arrays["clocks"] = as_written(arrays["clocks"])
            last, entry = await asyncio.to_thread(
                next_version, last, arrays, WHOLE_EVERY, self._made, self._cells
            )
            self._node.facts["calibration"] = await writer.append(entry)
            if last.stamp.made:
                self._node.facts["lag_s"] = round(max(self._node.now() - last.stamp.made, 0.0), 1)

    def _resume(self, now: float) -> None:
        """Only the first samples tell how old the last version is."""
        if not self._resumed:
            self._calibrator.resume(self._made, now)
            self._resumed = True

    def _revise(self, new_cells: Version | None, now: float) -> Model:
        self._resume(now)
        model = self.model
        if new_cells:
            sites, cells = read_cells(new_cells)
            if len(sites.ids) > len(model.sites.ids):
                self._calibrator.add_sites(sites)
            model = model.with_parts(sites=sites, cells=cells)
        if (as_of := (self._node.registry.version, len(model.sites.ids))) != self._probation_as_of:
            self._calibrator.set_probation(rows_on_probation(self._node.registry, as_of[1]))
            self._probation_as_of = as_of
        return model.with_parts(**self._calibrator.publish(now))
