"""The alert log. Committing a step saves its alerts and the place in the shard logs together."""

from typing import Any, Final, Generic, TypeVar

import msgspec
from zstandard import FRAME_HEADER

from skywatch.base import edition
from skywatch.base.compression import compress, decompress
from skywatch.base.packing import pack, unpack
from skywatch.formats.alerts import Delivery, EventNews, Jam, Notice
from skywatch.formats.coverage import GapNotice
from skywatch.formats.reports import Account
from skywatch.formats.spells import Spell
from skywatch.formats.warnings import WarningNotice

FORMAT: Final = "alerts/5"
_EARLIER_FORMATS: Final = "alerts/1", "alerts/2", "alerts/3", "alerts/4"  # with fewer fields
UNSAVED_S: Final = 20.0
"""For which a dispatcher of 0.6 may have read of a spell, and not saved it."""
_State = TypeVar("_State")


class Position(msgspec.Struct, array_like=True):
    """The last entry taken from each shard's log.

    It never passes the entry that seals a log, so that whoever resumes finds the next generation.
    """

    generation: int
    numbers: list[int]

    def successor(self, shards: int) -> "Position":
        return Position(self.generation + 1, [0] * shards)

    def has_passed(self, generation: int, shard: int, number: int) -> bool:
        is_same = self.generation == generation
        return self.numbers[shard] >= number if is_same else self.generation > generation


class Watched(msgspec.Struct, frozen=True):
    """How far spells and area events have been followed, which may be far less than alerts."""

    position: Position  # all that the ticks up to here show of them has been saved
    passed: float  # when the newest of those was issued
    judged: float  # they are as they stood once every shard had judged what was sent by then
    looked: float  # when the newest tick that they take in was issued
    missed: list[tuple[float, float]] = []  # the latest times whose ticks were trimmed unread


class Step(msgspec.Struct, Generic[_State], frozen=True):
    time: float  # cluster time; it never goes back
    position: Position
    deliveries: list[Delivery]
    seqs: dict[str, int]  # every operator's last after this step, so that readers can bisect
    state: _State  # the dispatcher's after this step, in the few steps that are checkpoints
    notices: list[Notice] = []
    notice_seqs: dict[str, int] = {}  # as `seqs`
    jams: list[Jam] = []
    gaps: list[GapNotice] = []
    gap_seqs: dict[str, int] = {}  # as `seqs`
    accounts: list[Account] = []
    spells: list[Spell] | None = None  # None if an earlier release wrote the step
    events: list[EventNews] = []
    warnings: list[WarningNotice] = []
    warning_seqs: dict[str, int] = {}  # as `seqs`
    watched: Watched | None = None  # None until 0.6, which followed them in step with alerts

    @property
    def watched_until(self) -> float:
        return self.watched.judged if self.watched else self.time

    @property
    def settled_until(self) -> float:
        """A successor reads later ticks again, and so must have the spells that they show."""
        return self.watched.passed if self.watched else self.time - UNSAVED_S


def encode_step(step: Step[Any]) -> bytes:
    """The last release passes over the fields that it does not know.

    A step shrinks to a tenth, and an attack's alerts would wait for a megabyte to cross long links.
    """
    if edition.in_force >= 4:
        return compress(pack(FORMAT, step))
    return pack({3: "alerts/4"}.get(edition.in_force, "alerts/3"), step)


def decode_step(data: bytes, kind: type[Step[Any]] = Step[msgspec.Raw]) -> Step[Any]:
    """The state is left undecoded, unless `kind` gives its type."""
    is_squeezed = data[: len(FRAME_HEADER)] == FRAME_HEADER
    return unpack(FORMAT, decompress(data) if is_squeezed else data, kind, _EARLIER_FORMATS)
