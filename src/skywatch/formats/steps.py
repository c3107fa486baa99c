"""The alert log. Committing a step saves its alerts and the place in the shard logs together."""

from typing import Any, Final, Generic, TypeVar

import msgspec

from skywatch.base import edition
from skywatch.base.packing import pack, unpack
from skywatch.formats.alerts import Delivery, EventNews, Jam, Notice
from skywatch.formats.coverage import GapNotice
from skywatch.formats.reports import Account
from skywatch.formats.spells import Spell
from skywatch.formats.warnings import WarningNotice

FORMAT: Final = "alerts/4"
_EARLIER_FORMATS: Final = "alerts/1", "alerts/2", "alerts/3"  # without some fields with defaults
_State = TypeVar("_State")


class Position(msgspec.Struct, array_like=True):
    """The last entry taken from each shard's log.

    It never passes the entry that seals a log, so that whoever resumes finds the next generation.
    """

    generation: int
    numbers: list[int]

    def successor(self, shards: int) -> "Position":
        return Position(self.generation + 1, [0] * shards)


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


def encode_step(step: Step[Any]) -> bytes:
    """The last release passes over the fields that it does not know."""
    return pack(FORMAT if edition.in_force >= 3 else _EARLIER_FORMATS[-1], step)


def decode_step(data: bytes, kind: type[Step[Any]] = Step[msgspec.Raw]) -> Step[Any]:
    """The state is left undecoded, unless `kind` gives its type."""
    return unpack(FORMAT, data, kind, _EARLIER_FORMATS)
