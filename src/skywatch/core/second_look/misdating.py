"""Finds the parts of a backlog that may have been sent later than their counters say.

A counter that paused or stepped back during a stall makes its copies seem older than they are. An
honest flight then seems to leap ahead on its own path. Such a stretch joins that path at a later
time, before it arrived, where the aircraft's other messages leave room for it.

Frames that are dated too late lie on the path behind it. If the even and the odd ones are late by
different amounts, they also pair up, and seem to leap by a zone.

A connection that was behind from its first frame dates all its copies too late. Their messages may
be from before the look's span, so only the live engine, which gave them no new verdict, can tell.
"""

from collections.abc import Iterable
from itertools import permutations
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.geo import Point, distance_m, to_lat_lon, to_point
from skywatch.base.jit import Array
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.position.pairs import HALF_ZONE_M
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.physics import FASTEST_M_S, HARDEST_TURN_M_S2

_SLIP_M: Final = 300.0  # of a position, by the error of its time
_UNBROKEN_S: Final = 12.0
_PACE_S: Final = 3.0  # over which the velocity at a stretch's end is measured
_BEHIND_S: Final = 150.0  # as far as a path is followed back
_LEAST_INTERVAL_S: Final = 0.45  # on average, between an aircraft's positions
_MOST_BEND: Final = 0.5  # of the way flown unheard, by which a path may miss a straight line


class _Claim(NamedTuple):
    time: float
    place: Point
    body: int


def misdated(copies: Array, looked: pa.Table, issued: pa.Table) -> tuple[int, ...]:
    """Their ids, for one aircraft. `looked` has a look's verdicts on it, and `issued` the live."""
    arrived = {_body(row): row["issued"] for row in _rows(issued, ("issued", "descending"))}
    # A stretch's first message may have no place in the look, and is no part of the other path.
    unplaced = looked["frame"].filter(looked["lat"].is_null()).combine_chunks()
    newest, path = max(arrived.values()), _claims(issued.filter(~pc.field("frame").isin(unplaced)))
    late_s = {each: arrived.get(each.body, newest) - each.time for each in _claims(looked)}
    doubted = _are_stale(copies, issued)
    for stretch in _stretches(each for each in late_s if late_s[each] > LIVE_S):
        if _fits_later(stretch, path, min(late_s[each] for each in stretch)):
            same = np.isin(copies["body"], np.array([each.body for each in stretch], np.uint64))
            doubted |= same & (copies["server_time"] <= stretch[-1].time + LIVE_S)
    for before, stretch in permutations(_stretches(late_s), 2):
        if _reads_behind(stretch, [each for each in before if each.time < stretch[0].time]):
            doubted |= np.isin(copies["body"], np.array([each.body for each in stretch], np.uint64))
    return tuple(copies["id"][doubted].tolist())


def _are_stale(copies: Array, issued: pa.Table) -> Array:
    """Which are dated well after the last message with their bytes that the live engine judged."""
    last = {_body(row): row["time"] for row in _rows(issued, ("time", "ascending"))}
    judged = np.array([last.get(body, -np.inf) for body in copies["body"].tolist()])
    return np.asarray(copies["server_time"] > judged + LIVE_S)


def _stretches(claims: Iterable[_Claim]) -> list[list[_Claim]]:
    """Those that could be flown without a leap. A lone claim has no direction, and is in none."""
    stretches: list[list[_Claim]] = []
    for claim in claims:
        for stretch in sorted(stretches, key=lambda each: -each[-1].time):
            apart_s = claim.time - stretch[-1].time
            reach_m = _SLIP_M + FASTEST_M_S * apart_s
            if apart_s < _UNBROKEN_S and distance_m(claim.place, stretch[-1].place) < reach_m:
                stretch.append(claim)
                break
        else:
            stretches.append([claim])
    return [each for each in stretches if each[-1].time > each[0].time]


def _fits_later(stretch: list[_Claim], path: list[_Claim], most_s: float) -> bool:
    """Whether it follows on from one of the other claims, if it is put off by at most so long."""
    first, bodies = stretch[0], {each.body for each in stretch}
    velocity = _first_velocity(stretch)
    others, speed = [each for each in path if each.body not in bodies], np.linalg.norm(velocity)
    if not (others and speed):
        return False
    times = np.array([each.time for each in others])
    steps = np.subtract(first.place, [each.place for each in others])
    apart_s = first.time - times
    missed_m = np.linalg.norm(steps - np.outer(apart_s, velocity), axis=1)
    if np.any((abs(apart_s) < LIVE_S) & (missed_m < _SLIP_M)):
        return False  # it follows on from one at its own time
    latest = np.minimum(np.append(times[1:], np.inf), first.time + most_s)
    starts = np.minimum(times + np.maximum(steps @ velocity, 0.0) / speed**2, latest)
    unheard_s = starts - times
    joins = (starts > first.time + LIVE_S) & _are_flown(steps, unheard_s, velocity)
    lasts_s = stretch[-1].time - first.time
    meanwhile = times.searchsorted(starts + lasts_s) - times.searchsorted(starts, "right")
    return bool(np.any(joins & (len(stretch) + meanwhile <= lasts_s / _LEAST_INTERVAL_S + 2)))


def _reads_behind(stretch: list[_Claim], before: list[_Claim]) -> bool:
    """Whether it leaps from those by a zone, though each frame alone is of a place behind them."""
    if not before or not before[0].time < before[-1].time > stretch[0].time - _UNBROKEN_S:
        return False
    last, velocity = before[-1].place, _first_velocity(before[::-1])
    if distance_m(last, stretch[0].place) < HALF_ZONE_M or not velocity.any():
        return False
    places = [cpr.decode_near(each.body, *to_lat_lon(last)) for each in stretch]
    steps = np.subtract(last, [to_point(*place, 0.0) for place in places])
    ago_s = steps @ velocity / (velocity @ velocity)
    return bool(np.all((ago_s < _BEHIND_S) & _are_flown(steps, ago_s, velocity)))


def _first_velocity(claims: list[_Claim]) -> Array:
    first = claims[0]
    other = next((each for each in claims if abs(each.time - first.time) >= _PACE_S), claims[-1])
    return np.asarray(np.subtract(other.place, first.place) / (other.time - first.time))


def _are_flown(steps: Array, times_s: Array, velocity: Array) -> Array:
    """Whether each step could be flown in its time, by a path that bends."""
    missed_m = np.linalg.norm(steps - np.outer(times_s, velocity), axis=1)
    bend_m_s = np.minimum(HARDEST_TURN_M_S2 * times_s / 2, _MOST_BEND * np.linalg.norm(velocity))
    return np.asarray((times_s >= 0) & (missed_m < _SLIP_M + times_s * bend_m_s))


def _claims(verdicts: pa.Table) -> list[_Claim]:
    """Each placed message, in order of time."""
    return [
        _Claim(row["time"], to_point(row["lat"], row["lon"], 0.0), _body(row))
        for row in _rows(verdicts, ("time", "ascending"))
        if row["lat"] is not None and not row["revision"]
    ]


def _rows(verdicts: pa.Table, order: tuple[str, str]) -> list[dict[str, Any]]:
    needed = verdicts.select(["frame", "revision", "time", "issued", "lat", "lon"])
    return list(needed.sort_by([order]).to_pylist())


def _body(verdict: dict[str, Any]) -> int:
    return int(verdict["frame"][8:22], 16)
