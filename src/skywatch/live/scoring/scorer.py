"""The scorer node. Of a shard's two, one decides ticks, and the other runs each one again.

- Nothing leaves a scorer but through the shard's log, so a deposed writer's last tick is either
  committed, and then everyone's, or was never seen. It forgets that tick by loading a checkpoint.
- A standby that cannot get the committed result is adrift until the next checkpoint. If it has to
  take over before then, it carries on every `seq` and incident, and gathers evidence afresh.
"""

import asyncio
from contextlib import aclosing
from typing import Final

import numpy as np
from prometheus_client import Counter, Gauge

from skywatch.base.errors import FormatError
from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.cluster.revision import until_all_have_revision
from skywatch.cluster.right_of_way import LATE_S
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.checkpoint import Checkpoint
from skywatch.formats.tick import Bookmark, Progress, decode_progress, decode_tick
from skywatch.live.delivery.regions import Regions
from skywatch.live.scoring import recovery
from skywatch.live.scoring.history import Shard
from skywatch.live.scoring.replica import Diverged, Replica
from skywatch.live.scoring.training import Sender
from skywatch.storage.log import Duty, Log, Trimmed, Writer

CHECKPOINT_EVERY_S: Final = 10.0
"""Of input. It bounds the work of a restart and of a replay."""
KEEPING_UP_S: Final = 1.5
GIVE_WAY_S: Final = 15.0
STANDBY_PATIENCE_S: Final = 5.0
"""It falls no further behind for verdicts' sake, since a takeover must first make that up."""
_POLL_S: Final = 0.01
_LOOK_S: Final = 0.25
_LOADING_TICKS: Final = 30  # running this many again costs more than loading a checkpoint

_VERDICTS = Counter("skywatch_verdicts", "Verdicts that this scorer committed")
_DIVERGENCES = Counter("skywatch_divergences", "Times that committed ticks could not be run again")
_LAG = Gauge("skywatch_scorer_lag_seconds", "How far the shard's watermark is behind the clock")


def warm() -> None:
    engine, model = Engine(), Model.blank(make_sites(["warm"], [0.0], [0.0], [0.0]))
    engine.tick(Batch(np.zeros(1, RECEPTION), np.zeros(1, UPTIME)), model, 1.0, 1.0)
    Engine.restore([engine.snapshot()])


async def run(node: Node) -> None:
    shard = Shard(node.layout.generation, node.spec.index, node.layout.shards)
    await node.store.ledger(shard.checkpoints)
    await Scorer(node, shard, await node.store.log(shard.log)).run()


class Scorer:
    def __init__(self, node: Node, shard: Shard, log: Log) -> None:
        self._node, self._shard, self._log = node, shard, log
        self._replica: Replica | None = None
        self._adrift: Diverged | FormatError | None = None
        self._on_duty = False
        self._bookmark = Bookmark(0, 0)
        self._regions, self._regions_version = Regions([]), -1
        self._upgrade = asyncio.create_task(until_all_have_revision(node))

    async def run(self) -> None:
        node = self._node
        duty = Duty(node.store.bus, self._log, node.group.index(node.spec), self._keeping_up)
        node.ready(self._problem)
        _LAG.set_function(lambda: node.now() - self._replica.progress.now if self._replica else 0)
        try:
            while True:
                try:
                    await self._stand_by_then_lead(duty)
                except* Trimmed:  # we were away so long that the logs have moved on
                    self._hold(None)
        except* _Sealed:
            node.facts["duty"] = "retired"
        finally:
            self._upgrade.cancel()
            self._hold(None)
        await asyncio.Event().wait()

    async def _stand_by_then_lead(self, duty: Duty) -> None:
        self._node.facts["duty"], self._on_duty = "standby", False
        async with asyncio.TaskGroup() as tasks:
            following = tasks.create_task(self._follow())
            async with duty.turn() as writer:
                self._on_duty = True
                claiming = tasks.create_task(self._node.way.claim_while(self._is_late))
                while writer.last and not self._adrift and not self._stands_at(writer.last):
                    await asyncio.sleep(_POLL_S)
                following.cancel()
                self._node.facts["duty"] = "active"
                self._node.log.info("took over", after_entry=writer.last, adrift=bool(self._adrift))
                await self._lead(writer)
            following.cancel()
            claiming.cancel()

    def _stands_at(self, number: int) -> bool:
        replica = self._replica
        return replica is not None and replica.number == number and not replica.spoiled

    def _is_late(self) -> bool:
        """A new cluster's shards are not, since they wait for the teachers' first model."""
        replica = self._replica
        return bool(replica and replica.number and self._node.now() - replica.progress.now > LATE_S)

    async def _stand_aside(self, upcoming: Progress) -> None:
        """Only for a writer's backlog: to a machine that is merely busy, work put off is no help.

        Nor does the preferred node, whose return will relieve the machine that stands in for it.
        """
        in_backlog = upcoming.issued - upcoming.now > KEEPING_UP_S
        if in_backlog and self._node.spec != self._node.group[0]:
            await self._node.way.give(STANDBY_PATIENCE_S, unless=lambda: self._on_duty)

    def _keeping_up(self) -> bool:
        return self._replica is not None and self._is_recent(self._replica.progress)

    def _is_recent(self, progress: Progress) -> bool:
        return self._node.now() - progress.now < KEEPING_UP_S

    def _problem(self) -> str | None:
        if isinstance(self._adrift, FormatError):
            return None  # the writer runs another release, and an upgrade must be able to go on
        if self._adrift:
            return "got another result than the writer; waiting for a checkpoint"
        if self._replica is None or not self._replica.number:
            return "loading its shard"
        progress = self._replica.progress
        if not self._keeping_up():
            return f"{self._node.now() - progress.now:.0f} s behind"
        if progress.passed_over:
            return f"passing over ingest {', '.join(map(str, progress.passed_over))}"
        return None

    def _hold(self, replica: Replica | None) -> None:
        if self._replica:
            self._replica.close()
        self._replica, self._adrift = replica, None

    async def _follow(self) -> None:
        while True:
            try:
                await self._verify_entries()
            except Trimmed:
                self._hold(None)
                await asyncio.sleep(1.0)
            except (Diverged, FormatError) as error:
                _DIVERGENCES.inc()
                self._node.log.warning("adrift", cause=str(error))
                self._hold(None)
                self._adrift = error.with_traceback(None)
                await self._next_checkpoint()

    async def _verify_entries(self) -> None:
        """Returns when a checkpoint must be loaded, or is the quicker way to catch up."""
        replica = self._replica
        if replica is None or replica.spoiled:
            replica = await self._load()
        async with aclosing(self._log.follow(replica.number + 1)) as entries:
            async for entry in entries:
                tick = decode_tick(entry.data)
                _check_open(tick.progress)
                mark = tick.progress.checkpoint
                if mark.fresh and mark.tick == replica.number and mark != self._bookmark:
                    replica.spoiled = True  # a writer has started from a state that was not ours
                    return
                await self._stand_aside(tick.progress)
                if await self._is_overtaken(replica, tick.progress):
                    replica.spoiled = True
                    return
                await replica.verify(tick)

    async def _is_overtaken(self, replica: Replica, upcoming: Progress) -> bool:
        """Whether a checkpoint lies well ahead. Only looks once for each second of input."""
        far_behind = self._node.now() - upcoming.now > CHECKPOINT_EVERY_S
        if not far_behind or int(upcoming.now) == int(replica.progress.now):
            return False
        return (await self._newest()).checkpoint.tick > replica.number + _LOADING_TICKS

    async def _load(self) -> Replica:
        self._hold(None)
        if self._node.spec != self._node.group[0]:
            await self._give_way()
        newest = await self._newest()
        self._bookmark = newest.checkpoint
        replica = await Replica.load(self._node.store, self._shard, self._bookmark)
        self._hold(replica)
        await replica.models.read_ahead(replica.progress.calibration, newest.calibration)
        self._node.log.info("loaded a checkpoint", after_entry=replica.number)
        return replica

    async def _give_way(self) -> None:
        """Let the writer catch up first, since after an outage the machines are short of cores.

        From far behind it saves a checkpoint on its way, which leaves less to run again.
        """
        newest = await self._newest()
        far_behind = self._node.now() - newest.now > CHECKPOINT_EVERY_S
        outdated = newest.checkpoint if far_behind else None
        for _ in range(round(GIVE_WAY_S / _LOOK_S)):
            if self._on_duty or (self._is_recent(newest) and newest.checkpoint != outdated):
                return
            await asyncio.sleep(_LOOK_S)
            newest = await self._newest()

    async def _newest(self) -> Progress:
        entry = await self._log.get(max(await self._log.last_hint(), 1))
        return _check_open(decode_progress(entry.data))

    async def _next_checkpoint(self) -> None:
        while (await self._newest()).checkpoint == self._bookmark:
            await asyncio.sleep(1.0)

    async def _lead(self, writer: Writer) -> None:
        node = self._node
        replica = await self._prepare(writer.last)
        await replica.models.at(max(replica.progress.calibration, 1))
        sender = Sender(node.store.bus, self._shard)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(replica.models.keep_current(lambda: replica.progress.now))
            saving: asyncio.Task[None] | None = None
            while True:
                ingests = node.newest_layout.with_role(Role.INGEST)
                replica.inputs.include(ingest.index for ingest in ingests)
                began = replica.progress.now
                tick, training = await replica.decide(
                    writer,
                    node.now,
                    self._current_regions,
                    lambda: self._bookmark,
                    upgraded=self._upgrade.done(),
                )
                _VERDICTS.inc(len(tick.outcome.verdicts))
                sites = len(replica.models.current.model.clocks)
                await sender.send(
                    tick.progress.now, sites, training, replica.engine.listening.spans
                )
                due = self._period(began) < self._period(tick.progress.now)
                if due and (saving is None or saving.done()):
                    saving = tasks.create_task(self._save(replica.checkpoint()))

    def _period(self, now: float) -> int:
        """Shards save their checkpoints in turn, not all at once."""
        return int(now / CHECKPOINT_EVERY_S + self._shard.index / self._shard.count)

    async def _save(self, checkpoint: Checkpoint) -> None:
        self._bookmark = await recovery.save(self._node.store, self._shard, checkpoint, fresh=False)

    async def _prepare(self, last: int) -> Replica:
        """The replica to lead with. One that did not come from following the log is saved first."""
        store, shard = self._node.store, self._shard
        if self._replica and last and self._stands_at(last):
            self._bookmark = self._replica.progress.checkpoint
            return self._replica
        if last:
            start = await recovery.salvage(store, shard, last)
            _check_open(start.progress)
        else:
            start = await recovery.begin(store, shard, self._node.layout.shard_counts)
        self._bookmark = await recovery.save(store, shard, start, fresh=True)
        replica = Replica(store, shard, start)
        replica.spoiled = True  # until a committed tick names that checkpoint
        self._hold(replica)
        return replica

    def _current_regions(self) -> Regions:
        registry = self._node.registry
        if self._regions_version != registry.version:
            self._regions = Regions(list(registry.operators.values()))
            self._regions_version = registry.version
        return self._regions


class _Sealed(Exception):
    """A later generation of shards has taken this one's aircraft."""


def _check_open(progress: Progress) -> Progress:
    if progress.successors:
        raise _Sealed
    return progress
