"""An entry of a shard's log. Committing it is what makes a tick's verdicts and incidents real.

A shard log belongs to one generation of shards. When the number of shards changes, each log of the
old generation ends with a seal. A reader finishes all of those logs before it starts the next
generation's from their first entries, and so sees every aircraft's verdicts in order.
"""

import math
from typing import Final

import msgspec
import numpy as np
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.compression import compress, decompress
from skywatch.base.packing import pack, unpack
from skywatch.base.squares import EVERYWHERE
from skywatch.core.engine.backlogs import Missed, Review, Taken
from skywatch.core.engine.outcome import Found, Outcome, with_verdicts
from skywatch.core.engine.restamping import Restamp
from skywatch.formats.narrow_ids import NarrowIds
from skywatch.formats.planes import Planes, from_planes, to_planes
from skywatch.formats.routes import Routes
from skywatch.migrations.outcomes import in_edition_2, upgraded

FORMAT: Final = "tick/3"
_EARLIER_FORMATS: Final = ("tick/1", "tick/2")  # they lack fields of `Progress` and of the verdicts
_DECISIONS_FORMAT: Final = "decisions/2"
_REST_FORMAT: Final = "outcome/1"
_PLAIN_DECISIONS_FORMAT: Final = "decisions/1"  # before edition 3: just the outcome and its routes


class Consumed(msgspec.Struct, frozen=True, array_like=True):
    """How far a shard has read one reception log."""

    number: int = 0  # of the last entry taken
    through: float = 0.0  # the log's watermark, which may be later than that entry's if it was idle


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """Where a saved checkpoint is."""

    tick: int  # it holds the state after this entry of the shard log
    number: int  # its entry in the checkpoint ledger
    fresh: bool = False  # its state was not reached by running the entries before it


class Terms(msgspec.Struct, frozen=True):
    """The operators' settings under which a tick was routed. It is always shown under these."""

    limits_km: dict[str, float]  # of those that accept only a finer `clean` than the coarsest
    limits_from: int  # the first of the log's entries in a row that have these limits
    regions: bytes  # a digest
    rerouting: bool = False  # what follows a verdict may still be owed under earlier regions


class Finding(msgspec.Struct, frozen=True):
    """A spoof that a second look found, with all that it takes to find it again."""

    alert: Found  # as the look's engine gave it, but in the name of an issued verdict
    calibration: int  # the model that the look began with
    entries: dict[int, tuple[int, int]]  # by ingest node: the first and the last that it read
    case: bytes  # see `second_look.case`. Only a report's first has it, and it serves them all.


class Report(msgspec.Struct, frozen=True):
    """What a second look hands to a shard. It is a part of a tick's input."""

    findings: list[Finding] = []
    looked: float = 0.0  # the looks that the shard was owed at this `now` have been taken
    only: Taken | None = None  # or just this one has


class Lack(msgspec.Struct, frozen=True, array_like=True):
    """Some places lack messages, beyond those that only one failure domain heard."""

    until: float  # on the scale of `Progress.now`
    places: bytes  # runs of squares


class Progress(msgspec.Struct, frozen=True):
    """Where a shard stands after a tick. The tick's input is what `consumed` has gained."""

    now: float  # the watermark: all input up to it is in, but for logs being passed over
    issued: float  # cluster time; neither this nor `now` ever goes back
    consumed: dict[int, Consumed]  # by ingest node
    calibration: int  # the entry of the calibration log that holds the model used
    checkpoint: Bookmark  # the newest one saved
    successors: int = 0  # on a seal, which decides nothing: the next generation's shards
    partial_until: float = 0.0  # on the scale of `now`, as is the next
    overdue_until: float = 0.0  # the end of the last of the `lacks`
    engine: str = "2"  # the version that decided the tick; the first two did not say
    terms: Terms | None = None  # those versions saved none
    report: Report | None = None
    held_from: float = math.inf  # a log may hold input from then on, that no tick has taken
    lent_until: float = 0.0  # till then a stand-in may write a log, whose owner holds older input
    lacks: list[Lack] = []  # from edition 4, as are the rest
    restamps: list[Restamp] = []  # of its input, before the engine takes that
    unlooked: bytes = b""  # runs of the squares where a second look is overdue
    missed: Missed | None = None  # by second looks, in the last day

    @property
    def review(self) -> Review:
        """The report, as the engine takes it."""
        report = self.report or Report()
        return Review(report.looked, [finding.alert for finding in report.findings], report.only)

    @property
    def lag_s(self) -> float:
        return self.issued - self.now

    @property
    def partial(self) -> bool:
        """An ingest node is far behind or has older input to give, or that is not yet judged."""
        return self.now < self.partial_until

    @property
    def lacking(self) -> list[Lack]:
        """Those that have not ended. Earlier editions do not say where, so that is everywhere."""
        lacks = self.lacks or [Lack(self.overdue_until, EVERYWHERE)]
        return [lack for lack in lacks if self.now < lack.until]


class SavedTick(msgspec.Struct, frozen=True):
    progress: Progress
    outcome: Outcome
    routes: Routes


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    progress: Progress
    decisions: memoryview
    rest: memoryview | None = None  # from edition 3: the outcome without its verdicts


class _Decisions(msgspec.Struct, frozen=True, array_like=True):
    """The bulk of a tick, which is slow to compress as it is."""

    verdicts: Planes
    receptions: NarrowIds
    routes: Routes


def encode_tick(tick: SavedTick) -> bytes:
    return pack(FORMAT, (tick.progress, *_frames(tick.outcome, tick.routes)))


def decode_tick(payload: bytes) -> SavedTick:
    stored = _stored(payload)
    decisions = decompress(stored.decisions)
    if stored.rest is None:
        outcome, routes = unpack(_PLAIN_DECISIONS_FORMAT, decisions, tuple[Outcome, Routes])
        return SavedTick(stored.progress, upgraded(outcome), routes)
    bulk = unpack(_DECISIONS_FORMAT, decisions, _Decisions)
    verdicts, ids = from_planes(bulk.verdicts), bulk.receptions.widened()
    outcome = replace(_rest(stored.rest), verdicts=verdicts, receptions=ids)
    return SavedTick(stored.progress, upgraded(outcome), bulk.routes)


def decode_without_verdicts(payload: bytes) -> Outcome:
    """Much quicker than `decode_tick`."""
    if (rest := _stored(payload).rest) is None:
        return with_verdicts(decode_tick(payload).outcome, np.zeros(0, np.int64))
    return upgraded(_rest(rest))


def decode_progress(payload: bytes) -> Progress:
    """Much quicker than `decode_tick`."""
    return _stored(payload).progress


def _frames(outcome: Outcome, routes: Routes) -> list[memoryview]:
    """The fields of `_Stored` after the first."""
    if edition.in_force < 3:
        return [_squeezed(_PLAIN_DECISIONS_FORMAT, (in_edition_2(outcome), routes))]
    verdicts, ids = outcome.verdicts, outcome.receptions
    return [
        _squeezed(_DECISIONS_FORMAT, _Decisions(to_planes(verdicts), NarrowIds.of(ids), routes)),
        _squeezed(_REST_FORMAT, replace(outcome, verdicts=verdicts[:0], receptions=ids[:0])),
    ]


def _squeezed(form: str, value: object) -> memoryview:
    return memoryview(compress(pack(form, value)))


def _rest(squeezed: memoryview) -> Outcome:
    return unpack(_REST_FORMAT, decompress(squeezed), Outcome)


def _stored(payload: bytes) -> _Stored:
    earlier = (each for each in _EARLIER_FORMATS if payload.startswith(f"{each}\n".encode()))
    return unpack(next(earlier, FORMAT), payload, _Stored)
