"""Adds up spells by FIR, level, effect and airline, in all and for each day."""

import csv
import io
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from itertools import groupby
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.formats.reports import BAND_FLOORS_FL
from skywatch.live.airspace.chart import Chart
from skywatch.live.delivery.passes import DAY_S
from skywatch.live.gateway.heard import Unheard
from skywatch.live.gateway.reports.digests import EFFECTS, ROW, own_rows

MOST_AIRLINES: Final = 100
"""The rest are added up as one."""
UNKNOWN: Final = "unknown"

_LEVELS: Final = "below FL100", "FL100 to FL199", "FL200 to FL299", "FL300 and above", UNKNOWN
_NO_FIR, _OTHERS = "in no FIR that is loaded", "other airlines"
_ROWS_AT_ONCE: Final = 150_000
_COUNTS: Final = "flights", "spells", "minutes"


def totals(
    digests: list[bytes], operator: str, since: float, until: float, chart: Chart
) -> dict[str, Any]:
    """A spell counts on the day, at the place and at the level where it began.

    `digests` are in order.
    """
    days = range(int(since // DAY_S), int(-(-until // DAY_S)))
    daily = defaultdict[tuple[str, str], Array](lambda: np.zeros((len(_COUNTS), len(days))))
    for rows in _whole_days(own_rows([digest], operator) for digest in digests):
        rows = rows.compress((rows["since"] >= since) & (rows["since"] < until))
        for group, counts in _counted(rows, days, operator, chart) if len(rows) else ():
            daily[group] += counts

    def most_first(by: str) -> list[str]:
        names = sorted(name for its, name in daily if its == by and name not in (UNKNOWN, _NO_FIR))
        return sorted(names, key=lambda name: -daily[by, name][1].sum())

    def added(by: str, name: str) -> dict[str, Any]:
        flights, spells, minutes = daily[by, name]
        counts = flights.astype(int), spells.astype(int), minutes.round(1)
        each = dict(zip(_COUNTS, counts, strict=True))
        sums = {count: round(it.sum().item(), 1) for count, it in each.items()}
        return {"name": name, **sums, "daily": {count: it.tolist() for count, it in each.items()}}

    airlines = most_first("airline")
    for name in airlines[MOST_AIRLINES:]:
        daily["airline", _OTHERS] += daily["airline", name]
    groups = {
        "fir": [*most_first("fir"), _NO_FIR, UNKNOWN],
        "level": _LEVELS,
        "effect": EFFECTS,
        "airline": [*airlines[:MOST_AIRLINES], _OTHERS, UNKNOWN],
    }
    return {
        "days": [_day(each * DAY_S) for each in days],
        "all": added("all", "all"),
        "by": {
            by: [added(by, it) for it in own if (by, it) in daily] for by, own in groups.items()
        },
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
        name = each.gap or ("another region" if each.other_region else "everywhere")
        writer.writerow(["unheard", name, day, None, None, minutes])
    return text.getvalue()


def _day(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%F}"


def _numbered(keys: Array) -> Array:
    """Returns the same small number for equal keys."""
    return np.array(pc.dictionary_encode(pa.array(np.ascontiguousarray(keys))).indices, np.int64)


def _whole_days(hours: Iterable[Array]) -> Iterator[Array]:
    """A few at a time, so that their columns stay in the processor's cache."""
    taken: list[Array] = []
    for _, own in groupby(filter(len, hours), lambda rows: rows["since"][0] // DAY_S):
        taken += own
        if sum(map(len, taken)) >= _ROWS_AT_ONCE:
            yield join(taken, ROW)
            taken = []
    yield join(taken, ROW)


def _counted(
    rows: Array, days: range, operator: str, chart: Chart
) -> Iterator[tuple[tuple[str, str], Array]]:
    """Each group that has a spell, with its `_COUNTS` for each day."""
    day = (rows["since"] // DAY_S).astype(int) - days.start
    flight = _numbered(_numbered(rows["callsign"].view("u8")) << 33 | day << 24 | rows["aircraft"])
    minutes, every = rows["lasted_s"] / 60.0, np.arange(len(rows))
    lat, lon, altitude_ft = (rows[name].astype(float) for name in ("lat", "lon", "altitude_ft"))
    firs, is_left = chart.firs_at(operator, lat, lon, altitude_ft), np.isfinite(lat)
    for own in firs.values():
        is_left[own] = False
    places = [*firs.values(), np.flatnonzero(is_left), np.flatnonzero(np.isnan(lat))]
    bands = np.searchsorted(BAND_FLOORS_FL[1:], altitude_ft / 100, "right")
    bands[np.isnan(altitude_ft)] = _LEVELS.index(UNKNOWN)
    one_spell = np.empty(flight.max() + 1, int)

    def counted(own: Array, slots: Array = day, count: int = len(days)) -> Array:
        one_spell[flights := flight[own]] = own  # any one stands for its flight
        weights, slots = (one_spell[flights] == own, None, minutes[own]), slots[own]
        return np.array([np.bincount(slots, each, count) for each in weights])

    for by, names, groups in (
        ("fir", [*firs, _NO_FIR, UNKNOWN], places),
        ("level", _LEVELS, (np.flatnonzero(bands == n) for n in range(len(_LEVELS)))),
        ("effect", EFFECTS, (np.flatnonzero(rows["effect"] == n) for n in range(len(EFFECTS)))),
    ):
        pairs = zip(names, groups, strict=True)
        yield from (((by, name), counted(own)) for name, own in pairs if len(own))
    coded = pc.dictionary_encode(pa.array(rows["airline"].astype("S4").view("u4")))
    codes, slots = (
        coded.dictionary.to_numpy().view("S4"),
        coded.indices.to_numpy() * len(days) + day,
    )
    sums = counted(every, slots, len(codes) * len(days)).reshape(len(_COUNTS), len(codes), -1)
    yield ("all", "all"), sums.sum(1)  # a flight has one airline
    yield from ((("airline", it.decode() or UNKNOWN), sums[:, n]) for n, it in enumerate(codes))
