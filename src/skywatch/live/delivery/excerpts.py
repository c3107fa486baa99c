"""A run of a shard's ticks, cut down to what one reader needs."""

from collections.abc import Container
from typing import Final, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.sequencing.ordering import JUDGED_BY_S
from skywatch.formats.routes import NOBODY, Recipients, Routes
from skywatch.formats.tick import Progress, SavedTick
from skywatch.live.delivery.cutting import receptions_of

DELAYED_S: Final = 5.0 - JUDGED_BY_S
"""With a watermark older than this, a verdict may be missing 5 s after its message."""
_NEARLY_ALL: Final = 0.9
"""For an operator with more of a tick than this, it is not cut. Readers then share an answer."""


class Query(msgspec.Struct, frozen=True, array_like=True):
    """Asks for the ticks after entry `after`. If it wants no rows, it learns the newest entry."""

    after: int
    operators: dict[str, int] = {}  # whose rows are wanted, each after its own entry number
    incidents: bool = False  # instead: what the dispatcher needs, of incidents and of fixes
    known: float = 0.0  # a watermark's `issued`; the answer may wait a moment for a later one

    @property
    def wants_rows(self) -> bool:
        return self.incidents or bool(self.operators)


class Watermark(msgspec.Struct, frozen=True, array_like=True):
    """The fields of `Progress` that readers need."""

    now: float
    issued: float
    partial: bool
    successors: int
    overdue: bool = False  # some place lacks messages
    lacking: list[bytes] = []  # which, as runs of squares. An earlier release does not say.
    unlooked: bytes = b""

    @classmethod
    def of(cls, progress: Progress) -> Self:
        lacking = [lack.places for lack in progress.lacking]
        partial = progress.partial or progress.now < progress.lent_until
        head = progress.now, progress.issued, partial, progress.successors
        return cls(*head, bool(lacking), lacking, progress.unlooked)


UNKNOWN: Final = Watermark(0.0, 0.0, False, 0)


class Part(msgspec.Struct, frozen=True, array_like=True):
    """The wanted rows of one tick, and perhaps other operators' too."""

    number: int
    outcome: Outcome
    routes: Routes
    limits_km: dict[str, float] | None = None  # as in the tick's `Terms`, if it has any


class Excerpt(msgspec.Struct, array_like=True):
    """All that a query asks for, up to entry `last`, which is never the one that seals the log."""

    last: int
    watermark: Watermark = UNKNOWN  # at `last`, or at a seal after it
    parts: list[Part] = []  # a tick with no wanted rows has none
    size: int = 0  # bytes of rows, counted for each operator that they go to
    more: bool = False  # it was full before the log ended

    def extend(self, query: Query, tick: SavedTick) -> None:
        """Take in the next entry of the log."""
        self.watermark = Watermark.of(tick.progress)
        if tick.progress.successors:
            return
        self.last += 1
        wanted = {name for name, after in query.operators.items() if after < self.last}
        if cut := _incidents(tick) if query.incidents else _shares(tick, wanted):
            terms = tick.progress.terms
            self.parts.append(Part(self.last, *cut, terms.limits_km if terms else None))
            sent = sum(map(len, own_rows(cut[1].verdicts, wanted).values()))
            operators_each = sent / max(len(cut[0].verdicts), 1)
            self.size += round(size_of(cut[0]) * (1 if query.incidents else max(operators_each, 1)))


def size_of(outcome: Outcome) -> int:
    tables = outcome.verdicts, outcome.receptions, outcome.lost, outcome.no_fix, outcome.fixed
    return sum(
        table.nbytes for table in (*tables, outcome.tracks, outcome.degraded, outcome.belated)
    )


def own_rows(recipients: Recipients, operators: Container[str]) -> dict[str, Array]:
    """Of those of these operators that are sent any."""
    rows, starts = recipients.rows, recipients.starts
    return {
        name: rows[starts[index] : starts[index + 1]]
        for index, name in enumerate(recipients.operators)
        if name in operators
    }


def _shares(tick: SavedTick, operators: set[str]) -> tuple[Outcome, Routes] | None:
    outcome, routes = _for_gateways(tick.outcome), tick.routes
    own = own_rows(routes.verdicts, operators)
    if max(map(len, own.values()), default=0) > _NEARLY_ALL * len(outcome.verdicts):
        return outcome, replace(routes, incidents=NOBODY, degraded=NOBODY, belated=NOBODY)
    rows, verdicts = _sent_to(own)
    gone, lost = _sent_to(own_rows(routes.lost, operators))
    listed, no_fix = _sent_to(own_rows(routes.no_fix, operators))
    points, tracks = _sent_to(own_rows(routes.tracks, operators))
    if not (len(rows) or len(gone) or len(listed) or len(points)):
        return None
    outcome = replace(
        outcome,
        verdicts=outcome.verdicts.take(rows),
        receptions=receptions_of(outcome, rows),
        lost=outcome.lost.take(gone),
        no_fix=outcome.no_fix.take(listed),
        tracks=outcome.tracks.take(points),
    )
    return outcome, Routes(verdicts, lost, NOBODY, no_fix, tracks)


def _for_gateways(outcome: Outcome) -> Outcome:
    unwanted = {name: getattr(outcome, name)[:0] for name in ("fixed", "degraded", "belated")}
    return replace(outcome, incidents=[], **unwanted)


def _sent_to(own: dict[str, Array]) -> tuple[Array, Recipients]:
    """Those operators' rows, each once, and who is sent each row of the result."""
    if not own:
        return NOBODY.rows, NOBODY
    sent = Recipients.each(own)
    wanted = np.bincount(sent.rows) > 0
    return np.flatnonzero(wanted), replace(sent, rows=wanted.cumsum(dtype="u4")[sent.rows] - 1)


def _incidents(tick: SavedTick) -> tuple[Outcome, Routes] | None:
    outcome, recipients = tick.outcome, tick.routes.verdicts
    named = outcome.verdicts["incident"] != 0
    tables = outcome.no_fix, outcome.degraded, outcome.belated, outcome.fixed, outcome.tracks
    if not (outcome.incidents or named.any() or any(map(len, tables))):
        return None
    verdicts = outcome.verdicts.take(np.flatnonzero(named))
    verdicts["used"] = 0
    kept = recipients.only(named)
    unwanted = {name: getattr(outcome, name)[:0] for name in ("receptions", "lost")}
    named_to = replace(kept, rows=(np.cumsum(named) - 1)[kept.rows].astype("u4"))
    return (
        replace(outcome, verdicts=verdicts, **unwanted),
        replace(tick.routes, verdicts=named_to, lost=NOBODY),
    )
