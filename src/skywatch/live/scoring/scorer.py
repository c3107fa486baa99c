"""The scorer node. A shard's writer decides ticks, and its standby runs each again.

- Nothing leaves a scorer but through the shard's log, so a deposed writer's last tick is either
  committed, and then everyone's, or was never seen. It forgets that tick by loading a checkpoint.
- Only the state outlives a tenure of duty. All else that a writer keeps is made anew for each.
- A standby that has diverged, or has another engine, carries on from a salvage if it takes over.
"""

import asyncio
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from typing import Final

import numpy as np
from prometheus_client import Counter, Gauge

from skywatch.base.jit import Array
from skywatch.base.transposing import transposed
from skywatch.cluster.config import Layout, Role
from skywatch.cluster.logs import Shard
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import LATE_S
from skywatch.core.engine import compiling, restamping
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.samples import no_training
from skywatch.core.engine.sequencing.identity.memos import MEMO
from skywatch.core.intake.records import RECEPTION
from skywatch.formats.memos import pack_memos
from skywatch.formats.samples import PackedTraining
from skywatch.history.models import changes
from skywatch.history.models.parts import Models
from skywatch.live.delivery import answers
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.delivery.routing import Routing
from skywatch.live.ingest.for_scorers.headroom import Headway
from skywatch.live.scoring import checkpoints, desk, handover, recovery, reserve, succession
from skywatch.live.scoring.inputs import Inputs
from skywatch.live.scoring.lacks import lent_logs
from skywatch.live.scoring.pacer import BEHIND_S
from skywatch.live.scoring.salvage import Salvage
from skywatch.live.scoring.standby import Sealed, Standby, check_open
from skywatch.live.scoring.state import ShardState
from skywatch.live.scoring.stragglers import Stragglers
from skywatch.live.scoring.training import Sender
from skywatch.storage.log import Log, Trimmed, Writer

IDLE_TICK_S: Final = 30.0
"""A shard with nothing to judge commits only this often, since every commit is synced to disk."""
_POLL_S: Final = 0.01
_CALIBRATOR_WAIT_S: Final = 10.0
_LOG_EVERY_S: Final = 60.0

_VERDICTS = Counter("skywatch_verdicts", "Verdicts that this scorer committed", ["verdict", "late"])
_ERRORS = Counter("skywatch_scorer_errors", "Errors in jobs that no verdict needs", ["job"])
_LAG = Gauge("skywatch_scorer_lag_seconds", "How far the shard's watermark is behind the clock")


def warm_the_rest() -> None:
    compiling.warm_the_rest()
    answers.warm()
    restamping.warm()
    pack_memos(np.zeros(1, MEMO))
    transposed(np.zeros((64, 64), np.uint8))
    PackedTraining.of(no_training()._replace(copies=np.zeros(1, RECEPTION))).unpacked()
    changes.between(np.zeros((1, 1), np.uint8), np.ones((1, 1), np.uint8))


def warm() -> None:
    compiling.warm_visit()
    warm_the_rest()


async def run(node: Node) -> None:
    shard = Shard(node.layout.generation, node.spec.index, node.layout.shards)
    await node.store.ledger(shard.checkpoints)
    await Scorer(node, shard, await node.store.log(shard.log)).run()


class Scorer:
    def __init__(self, node: Node, shard: Shard, log: Log) -> None:
        self._node, self._shard, self._log = node, shard, log
        self._standby = Standby(node, shard, log)
        self._leading: ShardState | None = None
        self._failed_at: dict[str, float] = {}  # when each side job's error was last logged
        self._departure = succession.Departure(node.store.bus, shard)

    async def run(self) -> None:
        working = asyncio.create_task(self._work())
        try:
            await asyncio.shield(working)
        except asyncio.CancelledError:
            if self._leading and self._node.newest_layout.generation > self._shard.generation:
                await succession.until_sealed(self._log, self._leading.number)
            else:
                await self._departure.stay(lambda: self._leading is not None)
            raise
        finally:
            working.cancel()
            await asyncio.wait([working])

    async def _work(self) -> None:
        self._node.ready(self._problem)
        _LAG.set_function(self._lag_s)
        try:
            while True:
                try:
                    await self._stand_by_then_lead()
                except* Trimmed:  # we were away so long that the logs have moved on
                    self._standby.hold(None)
        except* Sealed:
            self._node.facts["duty"] = "retired"
        finally:
            self._standby.hold(None)
        await asyncio.Event().wait()

    async def _stand_by_then_lead(self) -> None:
        node, standby = self._node, self._standby
        node.facts["duty"] = "standby"
        async with asyncio.TaskGroup() as tasks:
            following = tasks.create_task(standby.follow())
            try:
                async with standby.duty.tenure() as writer:
                    node.way.claim(writer.last > 0)
                    while writer.last and not (standby.diverged or standby.stands_at(writer.last)):
                        await asyncio.sleep(_POLL_S)
                    following.cancel()
                    node.facts["duty"] = "active"
                    why = {"cause": standby.duty.cause, "diverged": bool(standby.diverged)}
                    node.log.info("took over", entry=writer.last, **why)
                    earlier = self._shard.ancestors(node.layout.shard_counts)
                    with closing(
                        Routing(node.registry, self._log, node.store, node.now, earlier)
                    ) as routing:
                        await self._lead(writer, await self._prepare(writer.last), routing)
            finally:
                following.cancel()
                node.way.claim(False)
                self._leading = None

    def _lag_s(self) -> float:
        """A standby that is caught up with an idle writer has an old tick, but no lag."""
        state = self._standby.state
        current = not self._leading and not self._standby.problem()
        return 0.0 if not state or current else self._node.now() - state.inputs.pacer.now

    def _problem(self) -> str | None:
        if (state := self._leading) is None or not state.number:
            return self._standby.problem()
        if self._lag_s() > BEHIND_S:
            return f"{self._lag_s():.0f} s behind"
        if lagging := state.inputs.pacer.lagging:
            return f"passing over ingest {', '.join(map(str, lagging))}"
        return None

    async def _prepare(self, last: int) -> ShardState:
        """The state to lead with. One that did not come from following the log is saved first."""
        store, shard, standby = self._node.store, self._shard, self._standby
        if standby.state and last and standby.stands_at(last):
            return standby.state
        if last:
            kept, standby.salvage = standby.salvage, None
            with closing(kept or await Salvage.of(store, shard, last)) as salvage:
                check_open(await salvage.reach(last))
                self._node.log.info("salvaging", saved_ahead=salvage.is_all_but_saved)
                state = await salvage.saved_state()
        else:
            start = await recovery.begin(store, shard, self._node.layout.shard_counts)
            saved = await checkpoints.save(store, shard, start, fresh=True)
            state = ShardState(store, shard, start, saved)
        state.dirty = True  # until a committed tick names that checkpoint
        standby.hold(state)
        return state

    def _publisher(self, state: ShardState) -> Publisher:
        """It starts with the last writer's ticks, so readers come to it during its first."""
        after = state.number - len(state.verified)
        publisher = Publisher(self._node.store.bus, self._shard.log, after, self._node.machine)
        for number in range(after + 1, state.number + 1):
            publisher.add(number, state.verified.popleft())
        return publisher

    async def _lead(self, writer: Writer, state: ShardState, routing: Routing) -> None:
        node, inputs, lacks = self._node, state.inputs, self._standby.lacks
        await state.models.at(max(state.progress.calibration, 1))
        self._leading = state
        sender = Sender(node.store.bus, self._shard, node.now)
        checkpointer = checkpoints.Checkpointer(node.store, self._shard, state, node.data_dir)
        routing.take_up(state.verified)
        publisher = self._publisher(state)
        layout: Layout | None = None
        judging, stragglers = inputs.pacer.now, Stragglers(node.now)
        async with (
            node.store.bus.subscribe(handover.subject(self._shard)) as warnings,
            node.store.bus.subscribe(desk.subject(self._shard)) as requests,
            node.store.bus.subscribe(succession.offers_subject(self._shard)) as offers,
            asyncio.TaskGroup() as tasks,
        ):
            looks = desk.Desk(node.store.bus, requests)
            tasks.create_task(publisher.run())
            tasks.create_task(state.models.keep_current(lambda: judging))
            tasks.create_task(inputs.hear_watermarks())
            tasks.create_task(reserve.serve_copies(node, self._shard))
            saving = tasks.create_task(checkpointer.run())
            await _until_old_zeros_are_gone(state.models, node.leapt_at())
            while True:
                if node.newest_layout is not layout:
                    _follow_layout(inputs, layout := node.newest_layout)
                    state.has_lent_log = bool(lent := lent_logs(layout))
                inputs.pacer.share = writer.share
                due = await inputs.step(node.now)
                lacks.note(due.now, due.logs, lent)
                due = due._replace(lacking=lacks.places({**inputs.pacer.domains, **lent}))
                judging = due.now
                await routing.prepare(state.number, state.progress)
                node.way.claim(node.now() - due.now > LATE_S)
                recent = not state.dirty and due.now < state.progress.now + IDLE_TICK_S
                report = looks.take()
                if recent and not report and state.can_skip(due):
                    publisher.idle(state.skip(due, node.now()))
                    training = no_training()
                else:
                    with writer.working():
                        tick, training = await state.decide(
                            writer, due, node.now(), routing, report
                        )
                    publisher.add(writer.last, tick)
                    lacks.note_suspects(tick.outcome)
                    with self._outliving("metrics"):
                        _count(tick.outcome.verdicts)
                    with self._outliving("tracing"):
                        stragglers.trace(due, tick.outcome, state.judged_s)
                if backlogs := inputs.pacer.backlogs:
                    headway = Headway(self._shard.index, inputs.pacer.kept_up_until, backlogs)
                    await headway.send(node.store.bus)
                sites = state.models.current.model.sites
                with self._outliving("training"):
                    await sender.send(due.now, sites, training, state.engine.listening.spans)
                await looks.answer(state.progress, state.engine)
                await checkpointer.between_ticks()
                if self._departure.has_begun:
                    saving.cancel()  # the standby needs the ledger
                await self._departure.between_ticks(offers, state.bookmark)
                await handover.stop_if_warned(node.store.bus, warnings)

    @contextmanager
    def _outliving(self, job: str) -> Iterator[None]:
        """No verdict needs these jobs, and a successor would meet the same error."""
        try:
            yield
        except Exception:
            _ERRORS.labels(job).inc()
            if (now := self._node.now()) > self._failed_at.get(job, 0.0) + _LOG_EVERY_S:
                self._failed_at[job] = now
                self._node.log.warning("a side job failed", job=job, exc_info=True)


async def _until_old_zeros_are_gone(models: Models, leapt_at: float) -> None:
    """After a start that moved cluster time, the calibrator's first version has none."""
    with suppress(TimeoutError):
        async with asyncio.timeout(_CALIBRATOR_WAIT_S):
            while models.current.made < leapt_at and models.current.model.radios["zero"].any():
                await asyncio.sleep(_POLL_S)


def _follow_layout(inputs: Inputs, layout: Layout) -> None:
    inputs.writers = {node.index: node.machine for node in layout.with_role(Role.INGEST)}
    domains = layout.domains
    inputs.pacer.domains = {ingest: domains[name] for ingest, name in inputs.writers.items()}
    inputs.include(inputs.writers)


def _count(verdicts: Array) -> None:
    counts = np.bincount(2 * verdicts["verdict"] + verdicts["late"])
    for kind in np.flatnonzero(counts).tolist():
        labels = Verdict(kind // 2).name.lower(), str(bool(kind % 2)).lower()
        _VERDICTS.labels(*labels).inc(int(counts[kind]))
