"""What a search of the past may ask for. One that could never match is refused, not left empty."""

import math
import re
from typing import Annotated, Final, Literal

import msgspec

from skywatch.base.unix_time import UnixTime

MOST_AIRCRAFT: Final = 100

_ADDRESS = re.compile(r"[0-9a-f]{6}")
_CALLSIGN = re.compile(r"[0-9a-z]{1,8}")
_AREA_EVENT = re.compile(r"area-[0-9a-f]{6}-[0-9]{1,10}")


class Window(msgspec.Struct):
    """From `since` up to but not including `until`."""

    since: UnixTime = 0.0
    until: UnixTime = math.inf
    order: Literal["oldest", "newest"] = "oldest"
    limit: Annotated[int, msgspec.Meta(ge=1, le=5000)] = 5000

    def __post_init__(self) -> None:
        if self.since > self.until:
            raise ValueError("`since` is after `until`")
        self.labels()

    def labels(self) -> list[list[str]]:
        """A match has one label from each of these lists."""
        return []


class Search(Window):
    """For incidents, whose `aircraft` takes callsigns too."""

    aircraft: str | None = None
    callsign: str | None = None
    area_event: str | None = None

    def labels(self) -> list[list[str]]:
        groups = [self._aircraft_labels(self.aircraft)] if self.aircraft else []
        if self.callsign:
            groups.append([*map(callsign_label, _names(self.callsign, _CALLSIGN, "a callsign"))])
        if self.area_event:
            if not _AREA_EVENT.fullmatch(name := self.area_event.strip().lower()):
                raise ValueError(f"{self.area_event!r} is not an area event's ID")
            groups.append([name])
        return groups

    def _aircraft_labels(self, text: str) -> list[str]:
        names = _names(text, _CALLSIGN, "an address or a callsign")
        return [*names, *map(callsign_label, names)]


class SpellSearch(Search):
    def _aircraft_labels(self, text: str) -> list[str]:
        return _names(text, _ADDRESS, "an address of six hex digits; `callsign` takes callsigns")


def callsign_label(callsign: str) -> str:
    """A callsign may look like an address, so its label is set apart."""
    return f"callsign {_plain(callsign)}"


def _names(text: str, form: re.Pattern[str], what: str) -> list[str]:
    names = [each for each in text.split(",") if each.strip()] or [text]
    if len(names) > MOST_AIRCRAFT:
        raise ValueError(f"name at most {MOST_AIRCRAFT} aircraft")
    for name in names:
        if not form.fullmatch(_plain(name)):
            raise ValueError(f"{name.strip()!r} is not {what}. Separate several with commas")
    return [*map(_plain, names)]


def _plain(name: str) -> str:
    """People write DLH 4AB and D-AIBL, and transponders send neither the space nor the hyphen."""
    return re.sub(r"[\s-]", "", name.lower())
