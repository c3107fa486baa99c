"""Adds up spells by FIR, level, effect and airline, in all and for each day."""

import csv
import io
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.formats.reports import BAND_FLOORS_FL
from skywatch.live.airspace.chart import Chart
from skywatch.live.delivery.passes import DAY_S
from skywatch.live.gateway.heard import Unheard
from skywatch.live.gateway.reports.digests import EFFECTS, own_rows

MOST_AIRLINES: Final = 100
"""The rest are added up as one."""
UNKNOWN: Final = "unknown"

_LEVELS: Final = "below FL100", "FL100 to FL199", "FL200 to FL299", "FL300 and above", UNKNOWN
_COUNTS: Final = "flights", "spells", "minutes"


def totals(
    digests: list[bytes], operator: str, since: float, until: float, chart: Chart
) -> dict[str, Any]:
    """A spell counts on the day, at the place and at the level where it began."""
    rows = own_rows(digests, operator)
    rows = rows.take(np.flatnonzero((rows["since"] >= since) & (rows["since"] < until)))
    days = range(int(since // DAY_S), int(-(-until // DAY_S)))
    day = (rows["since"] // DAY_S).astype(int) - days.start
    flight = _numbered(_numbered(rows["callsign"].view("u8")) << 33 | day << 24 | rows["aircraft"])
    minutes, one_spell = rows["lasted_s"] / 60.0, np.empty(len(rows), int)

    def added(name: str, own: Array) -> dict[str, Any]:
        one_spell[flight[own]] = own  # any one stands for its flight
        daily = {
            "flights": np.bincount(day[own[one_spell[flight[own]] == own]], None, len(days)),
            "spells": np.bincount(day[own], None, len(days)),
            "minutes": np.bincount(day[own], minutes[own], len(days)).round(1),
        }
        sums = {count: round(each.sum().item(), 1) for count, each in daily.items()}
        return {"name": name, **sums, "daily": {count: it.tolist() for count, it in daily.items()}}

    groups = {
        "fir": _by_fir(rows, operator, chart),
        "level": _by_level(rows),
        "effect": ((name, np.flatnonzero(rows["effect"] == n)) for n, name in enumerate(EFFECTS)),
        "airline": _by_airline(rows),
    }
    return {
        "days": [_day(each * DAY_S) for each in days],
        "all": added("all", np.arange(len(rows))),
        "by": {by: [added(*each) for each in own if len(each[1])] for by, own in groups.items()},
    }


def as_csv(made: dict[str, Any], unheard: list[Unheard]) -> str:
    """A row for each group and day that had a spell, after one for the group's whole period."""
    text = io.StringIO()
    writer = csv.writer(text)
    writer.writerow(["by", "name", "day", *_COUNTS])
    for by, groups in ({"all": [made["all"]]} | made["by"]).items():
        for group in groups:
            name = "'" * group["name"].startswith((*"=+-@",)) + group["name"]  # or it is a formula
            writer.writerow([by, name, "all", *(group[count] for count in _COUNTS)])
            daily = zip(made["days"], *(group["daily"][count] for count in _COUNTS), strict=True)
            writer.writerows([by, name, *row] for row in daily if row[1])
    for each in unheard:
        day, minutes = _day(each.since), round((each.until - each.since) / 60, 1)
        writer.writerow(["unheard", each.gap or "everywhere", day, None, None, minutes])
    return text.getvalue()


def _day(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%F}"


def _numbered(keys: Array) -> Array:
    """Returns the same small number for equal keys."""
    return np.array(pc.dictionary_encode(pa.array(np.ascontiguousarray(keys))).indices, np.int64)


def _by_fir(rows: Array, operator: str, chart: Chart) -> Iterator[tuple[str, Array]]:
    lat, lon, altitude_ft = (rows[name].astype(float) for name in ("lat", "lon", "altitude_ft"))
    firs, is_left = chart.firs_at(operator, lat, lon, altitude_ft), np.isfinite(lat)
    for name in sorted(firs, key=lambda name: -len(firs[name])):
        is_left[firs[name]] = False
        yield name, firs[name]
    yield "in no FIR that is loaded", np.flatnonzero(is_left)
    yield UNKNOWN, np.flatnonzero(np.isnan(lat))


def _by_level(rows: Array) -> Iterator[tuple[str, Array]]:
    bands = np.searchsorted(BAND_FLOORS_FL[1:], rows["altitude_ft"] / 100, "right")
    bands[np.isnan(rows["altitude_ft"])] = _LEVELS.index(UNKNOWN)
    return ((name, np.flatnonzero(bands == band)) for band, name in enumerate(_LEVELS))


def _by_airline(rows: Array) -> Iterator[tuple[str, Array]]:
    codes = rows["airline"].astype("S4").view("u4")
    order = codes.argsort(kind="stable")
    groups = np.split(order, np.flatnonzero(np.diff(codes[order])) + 1)
    named = sorted((each for each in groups if codes[each].any()), key=len, reverse=True)
    yield from ((rows["airline"][each[0]].decode(), each) for each in named[:MOST_AIRLINES])
    yield "other airlines", np.concatenate([order[:0], *named[MOST_AIRLINES:]])
    yield UNKNOWN, np.flatnonzero(codes == 0)
