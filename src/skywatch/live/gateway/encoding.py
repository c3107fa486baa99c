"""Listings of aircraft with no fix, as JSON."""

import math
from typing import Any

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.callsigns import CHARACTERS, SHIFTS
from skywatch.core.engine.outcome import NO_FIX, Outcome
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.engine.tracking.no_fix import blurred


def no_fix_objects(*outcomes: Outcome) -> list[dict[str, Any]]:
    rows = join([np.ascontiguousarray(each.no_fix) for each in outcomes], NO_FIX)
    if not len(rows):
        return []
    altitudes_ft = _rounded(rows["altitude_m"] / FOOT_M, None)
    columns = {
        "aircraft": [f"{address:06x}" for address in rows["aircraft"].tolist()],
        "callsign": _callsigns(rows["callsign"]),
        "state": ["regained" if each else "no_fix" for each in rows["regained"].tolist()],
        "time": _rounded(rows["time"], 3),
        "issued": [each.issued for each in outcomes for _ in range(len(each.no_fix))],
        "since": _rounded(rows["since"], 3),
        "altitude_ft": altitudes_ft,
        "last_time": [time or None for time in _rounded(rows["fix_time"], 3)],
        "last_lat": _rounded(rows["route_lat"], 4),
        "last_lon": _rounded(rows["route_lon"], 4),
        "heard_lat": blurred(rows["route_true_lat"]).tolist(),
        "heard_lon": blurred(rows["route_true_lon"]).tolist(),
        "witnesses": rows["witnesses"].tolist(),
    }
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def _callsigns(codes: Array) -> list[str | None]:
    """As `callsign_column` has them. Arrow takes far longer over a few."""
    names = CHARACTERS[codes[:, None] >> SHIFTS & 63].view("S8")[:, 0].tolist()
    return [
        name.decode().strip() if code else None for name, code in zip(names, codes, strict=True)
    ]


def _rounded(values: Array, digits: int | None) -> list[float | None]:
    return [None if math.isnan(value) else round(value, digits) for value in values.tolist()]
