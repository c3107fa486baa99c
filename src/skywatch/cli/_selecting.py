"""The options by which `export` selects."""

import contextlib
import functools
import math
import re
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any, NamedTuple, TypeVar

import click

from skywatch.base.unix_time import LATEST
from skywatch.history.archive import episodes
from skywatch.history.archive.selection import ALWAYS, Box, Period, Selection, Spells
from skywatch.storage.log import Store

_Command = TypeVar("_Command", bound=Callable[..., None])
TIME_HELP = "Unix seconds, or a time such as 2027-01-05T12:00, in UTC unless it says otherwise."


class Wanted(NamedTuple):
    period: Period
    aircraft: list[str]
    box: Box | None
    episodes: list[str]

    async def selection(self, store: Store, last_step: int) -> tuple[Selection, set[str]]:
        """And the incidents of the episodes."""
        found = await episodes.find(store, self.episodes, last_step)
        lists = [(int(each, 16), ALWAYS) for each in self.aircraft], found.spells
        spells = tuple(Spells(each) for each in lists if each)
        return Selection(self.period, spells, (self.box,) if self.box else ()), found.incidents


def selecting(command: Callable[..., None]) -> Callable[..., None]:
    """Gives the command `wanted`."""

    @click.option("--since", type=unix_time, default=-math.inf, metavar="TIME", help=TIME_HELP)
    @click.option("--until", type=unix_time, default=math.inf, metavar="TIME", help="Not included.")
    @_list_option("--aircraft", re.compile("[0-9a-f]{6}"), "HEX", "an ICAO address such as 4ca1fa")
    @click.option(
        "--bbox",
        type=_box,
        metavar="W,S,E,N",
        help="In degrees: what claimed to be there, or what the crowd placed there.",
    )
    @_list_option("--incident", episodes.INCIDENT, "ID", "an id such as 4ca1fa-1799150000")
    @_list_option("--area-event", episodes.AREA_EVENT, "ID", "an id such as area-4ca1fa-1799150000")
    @functools.wraps(command)
    def run(since: float, until: float, bbox: Box | None, **options: Any) -> None:
        if since >= until:
            raise click.UsageError("--since must be before --until")
        names = options.pop("incident") + options.pop("area_event")
        command(
            wanted=Wanted(Period(since, until), options.pop("aircraft"), bbox, names), **options
        )

    return run


def _list_option(
    name: str, form: re.Pattern[str], metavar: str, example: str
) -> Callable[[_Command], _Command]:
    def parse(_context: click.Context, _option: click.Parameter, given: list[str]) -> list[str]:
        items = [item.strip().lower() for each in given for item in each.split(",")]
        if wrong := [item for item in items if not form.fullmatch(item)]:
            raise click.BadParameter(f"{wrong[0]!r} is not {example}")
        return items

    text = f"{example[0].upper()}{example[1:]}, or several with commas."
    return click.option(name, multiple=True, callback=parse, metavar=metavar, help=text)


def unix_time(text: str | float) -> float:
    if re.fullmatch(r"\d{4}|\d{8}|\d{12}|\d{14}", str(text)):
        raise ValueError(f"{text} could be a date or Unix seconds: write a date as 2027-01-05")
    seconds = math.nan
    with contextlib.suppress(ValueError):
        seconds = float(text)
    if LATEST <= seconds < math.inf:
        raise ValueError(f"{text} is too large for Unix seconds: is it in milliseconds?")
    if not math.isnan(seconds):
        return seconds
    when = datetime.fromisoformat(str(text))
    return when.replace(tzinfo=when.tzinfo or UTC).timestamp()


def _box(text: str) -> Box:
    with contextlib.suppress(TypeError, ValueError):
        box = Box(*map(float, text.split(",")))
        if abs(box.west) <= 180 and abs(box.east) <= 180 and -90 <= box.south <= box.north <= 90:
            return box
    raise ValueError(f"{text!r} is not WEST,SOUTH,EAST,NORTH in degrees, such as 19,59.5,31.6,70")
