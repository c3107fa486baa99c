"""Asking the calibrators about one receiver."""

import contextlib
from typing import Final

import msgspec

from skywatch.storage.log import Bus

SUBJECT: Final = "calibrator.receiver"
_WAIT_S: Final = 1.0


class Dossier(msgspec.Struct, frozen=True):
    aircraft: int | None = None
    range_km: float | None = None
    clock_partners: int | None = None
    incidents_helped: int | None = None
    counted_since: float | None = None
    finding: str | None = None  # of its audition, while it is on probation
    surveyed: tuple[float, float, float] | None = None  # latitude, longitude and radius in metres
    height_m: float | None = None  # as surveyed, if that refutes the listed one
    lately_helped: list[tuple[float, str]] = []  # when, and which aircraft


async def ask_calibrator(bus: Bus, row: int) -> Dossier:
    """Empty if the one that learns its region does not answer."""
    with contextlib.suppress(TimeoutError):
        answer = await bus.request(SUBJECT, b"%d" % row, _WAIT_S + bus.round_trip_s)
        return msgspec.msgpack.decode(answer, type=Dossier)
    return Dossier()
