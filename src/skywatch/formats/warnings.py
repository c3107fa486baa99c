"""Warnings that an aircraft is about to fly into interference. See docs/events.md."""

from collections.abc import Iterable
from typing import Any, Final

import msgspec
import pyarrow as pa

from skywatch.formats.alerts import next_seqs, table_of

AHEAD_S: Final = 300.0
"""A warning looks this far ahead, and stands for as long."""


class AircraftWarning(msgspec.Struct, frozen=True, kw_only=True):
    aircraft: str
    area_event: str
    issued: float
    lat: float  # where it was then
    lon: float
    altitude_ft: int | None
    chance: float  # that it is struck within AHEAD_S, if it flies straight on
    expected: float  # when, if it is
    expected_lat: float
    expected_lon: float
    callsign: str | None = None


class WarningNotice(msgspec.Struct, frozen=True):
    """Each operator's warnings are numbered apart from its alerts and its other notices."""

    warning: AircraftWarning
    seqs: dict[str, int]

    def for_operator(self, operator: str) -> dict[str, Any]:
        return {"seq": self.seqs[operator], **msgspec.structs.asdict(self.warning)}


class Warnings(msgspec.Struct):
    """A part of the dispatcher's state."""

    seqs: dict[str, int] = {}  # each operator's last
    recent: dict[str, WarningNotice] = {}  # by aircraft, oldest first

    def is_new(self, warning: AircraftWarning) -> bool:
        """An aircraft has one warning at a time."""
        before = self.recent.get(warning.aircraft)
        return not before or warning.issued >= before.warning.issued + AHEAD_S

    def notify(
        self, warning: AircraftWarning, operators: Iterable[str], floor: int
    ) -> WarningNotice:
        self.note(notice := WarningNotice(warning, next_seqs(self.seqs, operators, floor)))
        return notice

    def note(self, notice: WarningNotice) -> None:
        """Take in a notice that this dispatcher or an earlier one made."""
        self.seqs |= notice.seqs
        warning, recent = notice.warning, self.recent
        recent.pop(warning.aircraft, None)
        recent[warning.aircraft] = notice
        while (oldest := next(iter(recent.values())).warning).issued < warning.issued - AHEAD_S:
            del recent[oldest.aircraft]


def warning_table(notices: Iterable[WarningNotice]) -> pa.Table:
    return table_of(AircraftWarning, (each.warning for each in notices))
