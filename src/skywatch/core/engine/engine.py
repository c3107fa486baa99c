"""The engine. It has no sockets, disks or clocks: the cluster, `score` and `replay` all run it."""

import math
from collections.abc import Iterable
from typing import Self

import numpy as np
from msgspec.structs import replace

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine import invariants
from skywatch.core.engine import snapshot as snapshots
from skywatch.core.engine.backlogs import NO_REVIEW, Backlogs, Missed, Review, take_findings
from skywatch.core.engine.episodes import Episodes
from skywatch.core.engine.judging.context import Tick, Work, new_output, new_work
from skywatch.core.engine.judging.fingerprint.crowd import crowd_of
from skywatch.core.engine.judging.fingerprint.panel import new_scratch
from skywatch.core.engine.judging.listening import Listening
from skywatch.core.engine.judging.wording import describe
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.resuming import keep_up, take_evidence, take_up
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.samples import Samples, Training, sightings_in
from skywatch.core.engine.sequencing.context import FEED, feeds_of
from skywatch.core.engine.sequencing.grouping import group
from skywatch.core.engine.sequencing.identity.memos import MOST_AT_ONCE
from skywatch.core.engine.sequencing.naming import vote
from skywatch.core.engine.sequencing.records import MAX_COPIES
from skywatch.core.engine.sequencing.redating import pick_for_couplings
from skywatch.core.engine.snapshot import Keep, Snapshot
from skywatch.core.engine.sorting import by_aircraft
from skywatch.core.engine.tracking.belated import runs_in
from skywatch.core.engine.tracking.lateness import delays_of
from skywatch.core.engine.tracking.tracker import Tracker
from skywatch.core.engine.visit import visit
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import ENGINE_VERSION, Model
from skywatch.core.model.sites import first_rows

_LEAST_GROWTH = 64  # messages
_SHRINK_AFTER_TICKS = 300
_ISLAND = np.dtype([("island", "?")])


def _everything(addresses: Array) -> Array:
    return np.ones(len(addresses), bool)


class Engine:
    def __init__(self) -> None:
        self.listening = Listening()
        self._roster, self._tracker, self._backlogs = Roster(), Tracker(), Backlogs()
        self._episodes, self._oversized_ticks, self._now = Episodes(), 0, 0.0
        self.broken_ticks = 0
        """How many of its ticks have broken one of the `invariants`."""
        self.teaches = True
        """If not, its ticks take no samples. Nothing else depends on this."""
        self._model: Model | None = None
        self._feeds: Array = np.zeros(0, FEED)
        self._scratch = new_scratch()
        self._work = new_work(0)
        self._out = new_output(0, 0, 0)

    def tick(
        self,
        batch: Batch,
        model: Model,
        now: float,
        issued: float,
        review: Review = NO_REVIEW,
        held_from: float = math.inf,
    ) -> tuple[Outcome, Training]:
        """Take in a batch and judge what is ready.

        The input may be of any age. `now` is the time that the prompt part of it has reached, and
        `issued` is the wall clock. `review` is the result of the `owed_looks` of an earlier tick.
        All that arrived before `held_from` has been given, and a stalled log may hold the rest.
        """
        self._use(model)
        self._roster.age(now, held_from)
        receptions, slots = by_aircraft(batch.receptions, self._roster)
        self._now, batch = now, batch._replace(receptions=receptions)
        delivered = self.listening.spans.copy()
        self.listening.update(batch.uptimes, len(model.clocks))
        tick = self._tick_at(model, now, issued, held_from)
        picked = np.empty(len(receptions) * self.teaches, bool)
        pick_for_couplings(receptions[: len(picked)], self._shares, picked)
        copies = receptions.compress(picked)  # before they are redated
        self._group(receptions, slots, delivered, tick)
        self._name(batch.squitters, now)
        self._tracker.name(self._roster, slots, now)
        due = (self._roster.sky.due <= now).nonzero()[0]
        self._make_room(len(due))
        if len(due):
            self._visit(due, tick)
        if review.looked or now >= self._backlogs.due:
            self._backlogs.advance(self._roster.sky, tick.now, review, self._work)
        self._oversized_ticks = self._oversized_ticks + 1 if self._roster.is_oversized else 0
        if self._oversized_ticks > _SHRINK_AFTER_TICKS:
            self._roster = self.restore([self.snapshot()])._roster
        no_fix, degraded, fixed, tracks = self._tracker.tick(batch, tick, self._out, self._roster)
        outcome, training = self._collect(model, issued, copies)
        self._episodes.note(outcome.incidents)
        outcome.incidents.extend(take_findings(self._roster, self._episodes, review.alerts, issued))
        if len(no_fix) or len(tracks):
            training = training._replace(sightings=sightings_in(no_fix, tracks))
        outcome = replace(outcome, no_fix=no_fix, degraded=degraded, fixed=fixed, tracks=tracks)
        belated = runs_in(batch, tick, self._tracker.followed.rows)
        return replace(outcome, belated=belated), training

    def owed_looks(self) -> Array:
        """The OWED spans, once a second look at them is worth taking."""
        return self._backlogs.owed(self._roster.sky, self._now)

    @property
    def missed_looks(self) -> Missed | None:
        return self._backlogs.missed

    @property
    def due(self) -> float:
        """The next time at which a tick with no input could have something to say."""
        return float(self._roster.sky.due.min(initial=self._backlogs.due))

    @property
    def unsettled(self) -> int:
        """How many messages are open: they may still get a verdict or a revision."""
        return self._roster.open_messages

    def snapshot(self) -> Snapshot:
        aging = self._roster.sky.aging[0]
        taken = snapshots.take(self._roster, ENGINE_VERSION, self.listening.spans, aging)
        followed, pursued = self._tracker.followed, self._tracker.pursuits.table
        return taken._replace(
            followed=followed.current(self._now),
            pursued=pursued.current(self._now),
            episodes=self._episodes.rows.copy(),
        )

    @classmethod
    def restore(cls, parts: Iterable[Snapshot], keep: Keep = _everything) -> Self:
        """An engine for the kept aircraft of one or more shards' snapshots."""
        engine = cls()
        for part in parts:
            if part.engine != ENGINE_VERSION:
                raise FormatError(
                    f"engine {ENGINE_VERSION} cannot run engine {part.engine}'s state"
                )
            snapshots.restore(engine._roster, part, keep)
            engine._tracker.followed.restore(part.followed, keep)
            engine._tracker.pursuits.table.restore(part.pursued, keep)
            engine._episodes.restore(part.episodes.compress(keep(part.episodes["aircraft"])))
            engine.listening.merge(part.spans)
        engine._backlogs.advance(engine._roster.sky, 0.0, NO_REVIEW, engine._work)  # for its `due`
        return engine

    @classmethod
    def from_carryover(cls, carryover: Array, recent: Iterable[Outcome] = ()) -> Self:
        """An engine with no evidence, which carries on every `seq` and incident.

        `recent` is the last ticks that the carryover counts, in order. No message that they judged
        gets a second verdict, and their aircraft get `lost`.
        """
        engine = cls()
        engine._roster.resume(carryover)
        engine.take_up(recent)
        return engine

    def take_up(self, recent: Iterable[Outcome]) -> None:
        """More of the ticks that `from_carryover` takes."""
        for outcome in recent:
            take_up(self._roster, outcome)
            self._episodes.note(outcome.incidents)

    def keep_up(self, outcome: Outcome) -> None:
        """The tick after those."""
        keep_up(self._roster, outcome)
        self._episodes.note(outcome.incidents)

    def defer_to(self, outcome: Outcome) -> None:
        """In a rehearsal: take in what was really said of the tick that it has just run."""
        self._tracker.defer_to(outcome)

    def succeed(self, rehearsal: "Engine", receptions: Array) -> None:
        """After the last of those ticks, take the evidence of an engine that ran on their input.

        Of these last receptions, the messages that the ticks left unjudged are then open.
        """
        self._now, self.listening = rehearsal._now, rehearsal.listening
        self._tracker = rehearsal._tracker
        if model := rehearsal._model:
            self._use(model)
            tick = self._tick_at(model, self._now, self._now, math.inf)
            self._group(*by_aircraft(receptions, self._roster), self.listening.spans[:0], tick)
        take_evidence(self._roster, rehearsal._roster, self._now)

    def _tick_at(self, model: Model, now: float, issued: float, held_from: float) -> Tick:
        return Tick(
            float(now), float(issued), model.sites.places, model.all_clocks, self._islands,
            self._feeds, self.listening.spans, self._crowd, self._scratch, model.zones,
            self._delays, self.teaches, float(held_from),
        )  # fmt: skip

    def _use(self, model: Model) -> None:
        if model is not self._model:
            if self._model is None or model.sites.ids != self._model.sites.ids:
                self._first_rows = first_rows(model.sites.ids)
            timed = np.empty(len(model.radios), bool)
            self._feeds = feeds_of(model, self._first_rows, self._feeds, timed)
            self._crowd = crowd_of(model)
            self._shares, self._delays = self._feeds["share"].copy(), delays_of(self._feeds)
            self._model, self._islands = model, timed.view(_ISLAND)

    def _group(self, receptions: Array, slots: Array, delivered: Array, tick: Tick) -> None:
        if not (count := len(receptions)):
            return
        roster, done = self._roster, 0
        while (done := group(roster.sky, receptions, slots, done, tick, self._fit_work())) < count:
            roster.reserve(_LEAST_GROWTH, MAX_COPIES)
            if roster.sky.spare_memos[0] < MOST_AT_ONCE:
                roster.sweep_memos(roster.sky.aging[0])
        self._backlogs.note(roster.sky, receptions, slots, delivered, tick)  # as they are now dated

    def _visit(self, due: Array, tick: Tick) -> None:
        sky, out = self._roster.sky, self._out
        next_seqs = sky.aircraft["next_seq"][due]
        gone = visit(sky, due, tick, self._fit_work(), out)
        self.broken_ticks += not invariants.check(sky, due, next_seqs, out, tick.issued)
        if gone:
            self._roster.release_gone()

    def _name(self, squitters: Array, now: float) -> None:
        order = np.lexsort([squitters[name] for name in ("body", "receiver", "server_time")])
        squitters = squitters.take(order)
        slots = self._roster.known_slots(squitters["head"])
        vote(self._roster.sky.aircraft, squitters, slots, self._feeds, float(now))

    def _make_room(self, visits: int) -> None:
        self._roster.reserve_for_visits(visits)
        sky = self._roster.sky
        sizes = len(sky.due), len(sky.messages), len(sky.copies)
        if sizes != (len(self._out.lost), len(self._out.prompt), len(self._out.prompt_copies)):
            self._out = new_output(*sizes)
        self._out.counts[0] = 0

    def _fit_work(self) -> Work:
        if len(self._work.line) != len(self._roster.sky.messages):
            self._work = new_work(len(self._roster.sky.messages))
        return self._work

    def _collect(self, model: Model, issued: float, copies: Array) -> tuple[Outcome, Training]:
        verdicts, receptions, lost, changes, *samples, tallies, outvoted = (
            join([np.asarray(rows)[:count]])
            for rows, count in zip(self._out[:-1], np.asarray(self._out.counts).item(), strict=True)
        )
        incidents = [describe(row, issued) for row in changes]
        outcome = Outcome(issued, model.version, verdicts, receptions, lost, incidents)
        prompt, settled = Samples(*samples[:2]), Samples(*samples[2:])
        return outcome, Training(prompt, settled, tallies, outvoted, copies)
