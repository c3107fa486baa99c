"""The calibrator node. The one on duty writes the calibration log: a model version a second, if
any traffic is heard.

In a network of one region it also does all the learning. In a larger one, each learns the regions
that it is dealt. Whoever takes a region over goes on from the last version.
"""

import asyncio
import threading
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
from skywatch.core.learning.regions.division import Division
from skywatch.core.learning.regions.joining import Calibrations, laid_out
from skywatch.core.learning.teacher import CALIBRATE_EVERY_S, Calibrator, on_probation
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState, describe_set_aside, remap
from skywatch.core.model.sites import make_sites
from skywatch.history.models.parts import (
    FOR_LEARNERS,
    Models,
    Saved,
    calibration_arrays,
    read_cells,
)
from skywatch.history.models.versions import Version, Versions, next_version
from skywatch.live.learning import learner, surveyor
from skywatch.live.learning.contributions import Contributions, Part, Tray
from skywatch.live.learning.pace import Pace
from skywatch.live.learning.pool import Pool, Post, keep_running
from skywatch.live.learning.volunteers import Desk, rows_on_probation
from skywatch.live.scoring.training import FOR_CALIBRATOR, Receiver, division_in_force, subject_of
from skywatch.storage.log import Duty, Trimmed, Writer

WHOLE_EVERY: Final = 60
_OLD_STAMPS_S: Final = 5.0  # after a leap, samples may still have stamps from before it
_GATHER_S: Final = 0.1  # for the other shards' samples of the same second
_PATIENCE_S: Final = 0.3  # and for the other regions' parts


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
    models = Models(node.store, judges=False)
    await _start(node, models, await log.last_hint())
    office = _Office(node, models)
    # A takeover costs a few seconds of learning, and handing the duty back would gain nothing.
    rank = node.group.index(node.spec)
    duty = Duty(node.store.bus, log, rank, hands_back=lambda: False, beat_s=0.5)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(office.pool.run())
        tasks.create_task(keep_running(office.attended, office.attend))
        tasks.create_task(surveyor.map_coverage(node, office.roll, lambda: office.model))
        tasks.create_task(office.desk.answer())
        tasks.create_task(office.desk.end_probations())
        node.ready()
        while True:
            for name in "usable_clocks", "set_aside", "calibration", "lag_s":
                node.facts.pop(name, None)
            node.facts["duty"] = "standby"
            following = tasks.create_task(learner.follow(node, models))
            async with duty.tenure() as writer:
                following.cancel()
                node.facts["duty"] = "active"
                last = await Versions(node.store, CALIBRATION).at(writer.last)
                await _start(node, models, last.number)
                with (
                    office.pool.dealing(writer.epoch),
                    office.contributions.collected(_PATIENCE_S) as tray,
                ):
                    await _Tenure(node, models, tray).run(writer, last)


async def _start(node: Node, models: Models, calibration: int) -> None:
    """Make this version the current one, or the seed if there is none."""
    if calibration:
        await models.at(calibration)
        return
    sites, cells = read_cells(await Versions(node.store, CELLS).at(1))
    seed = await asyncio.to_thread(learner.seed_model, node, sites)
    seed.radios["state"][rows_on_probation(node.registry, len(sites.ids))] = RadioState.PROBATION
    models.current = Saved(0, 1, seed.with_parts(cells=cells))


class _Office:
    """All of the node that outlasts a spell of duty."""

    def __init__(self, node: Node, models: Models) -> None:
        self._node, self._models, self._saved = node, models, models.current
        self.pool = Pool(node, lambda: self._division)
        self.contributions = Contributions(self.pool)
        self.roll, self._auditions, self._recalling = Roll(), Auditions(), threading.Lock()
        self.desk = Desk(self.pool, self._auditions, lambda: self.model)

    @property
    def saved(self) -> Saved:
        """The newest, but never with fewer sites than before."""
        if len(self._models.current.model.sites.ids) >= len(self._saved.model.sites.ids):
            self._saved = self._models.current
        return self._saved

    @property
    def model(self) -> Model:
        return self.saved.model

    @property
    def _division(self) -> Division:
        return division_in_force(self.model.sites)

    def attended(self) -> list[Post]:
        """A small network's standby takes the samples too, for the coverage map and volunteers."""
        return self.pool.posts() if self._division.drawing else [Post(0, 0)]

    async def attend(self, post: Post) -> None:
        bus, parts = self._node.store.bus, asyncio.Queue[Part]()
        roll = Roll() if post.drawing else self.roll
        async with (
            bus.subscribe(subject_of(FOR_CALIBRATOR, *post)) as inbox,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(self.contributions.forward(post, parts))
            if post.drawing:
                tasks.create_task(surveyor.tell_of_sky(self._node, roll))
            try:
                await self._take_rounds(post, Receiver(inbox), roll, parts)
            finally:
                self._node.alarms.pop(str(post), None)
                self._node.facts.pop(f"region_{post.region}_lag_s", None)

    async def _take_rounds(
        self, post: Post, receiver: Receiver, roll: Roll, parts: asyncio.Queue[Part]
    ) -> None:
        node, pace, uptime = self._node, Pace(), asyncio.get_running_loop().time
        student, epoch = None, 0
        while True:
            await receiver.wait()
            await asyncio.sleep(_GATHER_S)
            began, saved = uptime(), self.saved
            if self._division.drawing != post.drawing:
                continue
            if not post.drawing and epoch != self.pool.epoch:
                student, epoch = None, self.pool.epoch
            notes = receiver.drain(len(saved.model.sites.ids), pace.one_in)
            is_due = notes and receiver.now >= node.leapt_at()
            if is_due and student and student.began < node.leapt_at() + _OLD_STAMPS_S:
                student, saved = None, saved._replace(made=0.0)  # it may have gone on unaware
            if is_due and not student and post in self.pool.posts():
                student = await asyncio.to_thread(
                    _Student, node, post, saved, self._auditions, receiver.now
                )
            if notes:
                await asyncio.to_thread(self._study, student, roll, notes, saved.model)
            if notes and student and (part := await student.revise_if_due(receiver.now)):
                parts.put_nowait(part)
                if post.drawing:
                    node.facts[f"region_{post.region}_lag_s"] = _lag_s(node, part.made)
            pace.note_round(began, uptime())
            node.alarms.pop(str(post), None)
            if pace.is_behind:
                whose = f" of region {post.region}" if post.drawing else ""
                node.alarms[str(post)] = (
                    f"the calibrator{whose} cannot keep up and skips samples, so clocks are "
                    "coarser and alerts may be slower; give its machine more processor time"
                )

    def _study(
        self,
        student: "_Student | None",
        roll: Roll,
        notes: list[tuple[Training, Array]],
        model: Model,
    ) -> None:
        if not student:
            self._auditions.rows = on_probation(model.radios)
        for training, spans in notes:
            if student:
                student.study(training, spans, model)
            else:
                self._auditions.take_out(training, model)
            roll.observe(training.prompt.messages)
            roll.sight(training.sightings)
            with self._recalling:
                self.desk.recollection.observe(training.prompt)


class _Student:
    """Learns one region, from the time of its first samples."""

    def __init__(self, node: Node, post: Post, start: Saved, auditions: Auditions, now: float):
        self._node, self._sites, self.began = node, len(start.model.sites.ids), now
        model = _without_old_times(start.model, start.made, node.leapt_at())
        division = division_in_force(start.model.sites)
        self._calibrator = Calibrator(model, auditions, division, post.region)
        self._calibrator.resume(start.made, now)
        self._probation_as_of = 0, 0  # the registry's version, and the number of sites

    def study(self, training: Training, spans: Array, model: Model) -> None:
        if len(model.sites.ids) > self._sites:
            self._calibrator.add_sites(model.sites, division_in_force(model.sites))
            self._sites = len(model.sites.ids)
        if (as_of := (self._node.registry.version, self._sites)) != self._probation_as_of:
            self._calibrator.set_probation(rows_on_probation(self._node.registry, self._sites))
            self._probation_as_of = as_of
        self._calibrator.observe(training, spans, model)

    async def revise_if_due(self, now: float) -> Part | None:
        if now < self._calibrator.due:
            return None
        return Part(await asyncio.to_thread(self._calibrator.publish, now), now)


class _Tenure:
    """One spell of duty. Each version that it makes is the current one, even before it is saved."""

    def __init__(self, node: Node, models: Models, tray: Tray) -> None:
        self._node, self._models, self._tray = node, models, tray
        model = models.current.model
        self._joiner = Calibrations(model, division_in_force(model.sites))
        self._offered: Version | None = None  # of the cells log

    async def run(self, writer: Writer, last: Version) -> None:
        node, models = self._node, self._models
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._tray.receive())
            tasks.create_task(self._follow_cells())
            if 0.0 < models.current.made < node.leapt_at():  # before shards use its zeros
                self._tray.call_for_version(0.0)
            while True:
                if last.number:  # the first is published at once, since no shard can tick without
                    parts = await self._tray.take(len(self._joiner.division.regions))
                    models.current = await asyncio.to_thread(self._next, models.current, parts)
                _, cells, model, made = models.current
                last, entry = await asyncio.to_thread(
                    next_version, last, calibration_arrays(model), WHOLE_EVERY, made, cells
                )
                node.facts["calibration"] = await writer.append(entry)
                if made:
                    node.facts["lag_s"] = _lag_s(node, made)
                    node.facts["usable_clocks"] = int(np.count_nonzero(model.clocks["island"]))
                    lines = describe_set_aside(model.sites.ids, model.radios)
                    node.facts["set_aside"] = " ".join(lines) or 0

    async def _follow_cells(self) -> None:
        """Samples that name new sites are no use until a version has the cells that list them."""
        log = await self._node.store.log(CELLS)
        while True:
            with suppress(Trimmed):
                newest = max(await log.last_hint(), self._models.current.cells)
                async for version in Versions(self._node.store, CELLS, FOR_LEARNERS).follow(newest):
                    if version.number > self._models.current.cells:
                        self._offered = version
                        self._tray.call_for_version(CALIBRATE_EVERY_S + _PATIENCE_S)

    def _next(self, last: Saved, parts: dict[Post, Part]) -> Saved:
        model, cells, offered = last.model, last.cells, self._offered
        if offered and offered.number > cells:
            sites, learned = read_cells(offered)
            model, cells = model.with_parts(sites=sites, cells=learned), offered.number
        division = division_in_force(model.sites)
        is_redrawn = division.drawing != self._joiner.division.drawing
        model = laid_out(model, division, is_redrawn)
        if (known := len(last.model.radios)) < len(model.radios):
            rows = rows_on_probation(self._node.registry, len(model.radios))
            model.radios["state"][rows[rows >= known]] = RadioState.PROBATION
        if is_redrawn:
            self._joiner = Calibrations(model, division)
        self._joiner.division = division
        own = {p.region: part.arrays for p, part in parts.items() if p.drawing == division.drawing}
        model = model.with_parts(**self._joiner.joined(model, own))
        made = max([last.made, *(part.made for part in parts.values())])
        model = _without_old_times(model, made, self._node.leapt_at())
        return Saved(last.calibration + 1, cells, model, made)


def _without_old_times(model: Model, made: float, leapt_at: float) -> Model:
    """Zeros and floors from before a leap of cluster time would put every feed behind."""
    if made >= leapt_at:
        return model
    return model.with_parts(radios=remap(model.radios, np.arange(len(model.radios))))


def _lag_s(node: Node, made: float) -> float:
    return round(max(node.now() - made, 0.0), 1)
