"""Double differences of arrival time: two aircraft at two receivers, less what the claims imply."""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import LIGHT_M_S, dot, east_north_up, minus
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.history import recall
from skywatch.core.learning.clocks.window import (
    Basis,
    Window,
    claim_of,
    copy_at,
    message_of,
    point_of,
)

SPAN_S: Final = 12.0
"""Longer would blur a drag, and the end of an attack."""

_MOST_PAIRS: Final = 6000
_SHORTEST_RUN_S: Final = 0.8  # of one aircraft, to show how the clocks' rates differ
_TOGETHER_S: Final = 2.0
_MAX_RATE_M_S: Final = 500e-6 * LIGHT_M_S
_OLDEST_S: Final = 1.8  # an honest position
_SITE_SIGMAS: Final = 2.0
_EXCUSED_M: Final = 300.0  # of a site's sigma. More would excuse a shared offset too.
_TELLING: Final = 0.25  # metres of difference for each metre of offset
_GROSS_M: Final = 700.0
_HORIZON_M: Final = 480e3  # claims beyond it need no clock to convict them

_PAIR = np.dtype(
    [
        ("reading_s", "f8"),  # at the first of the two receivers
        ("lead_m", "f8"),  # by how much their readings differ more than their ranges
        ("lag_m_s", "f8"),  # what each second of its position's age adds to that
        ("claim", "f8", 3),
        ("sight", "f8", (3, 2)),  # range, and its east and north parts, from each receiver
        ("pair", "i8"),
        ("aircraft", "i8"),
        ("suspect", "?"),
    ],
    align=True,
)


class Differences(NamedTuple):
    """Axes are the difference, then its two aircraft, then its two receivers."""

    miss_m: Array  # 0 if both claims are true
    excess_m: Array  # of that, over what old positions and known errors of sites can explain
    suspect: Array  # either claim is known to be false
    range_m: Array
    east_m: Array  # of the line from receiver to claim
    north_m: Array
    aircraft: Array  # rows of `addresses`
    receivers: Array

    def only(self, rows: Array | slice) -> "Differences":
        return Differences(*(column[rows] for column in self))


class Traffic(NamedTuple):
    differences: Differences
    addresses: Array
    claims: Array  # where each aircraft claims to be


def observed(window: Window, tracks: Array, members: Array, now: float) -> Traffic:
    """The differences among these receivers that an offset would show in."""
    among = np.zeros(len(tracks), bool)
    among[members] = True
    pairs, serials = np.empty(_MOST_PAIRS, _PAIR), np.empty(128, np.int64)
    pairs = pairs[: _pair_up(window, tracks, members, among, now, serials, pairs)]
    pair, reading_s, lead_m = (pairs[name] for name in ("pair", "reading_s", "lead_m"))
    addresses, first, aircraft = np.unique(pairs["aircraft"], True, True)
    rate_m_s = _rates(pair, aircraft, reading_s, lead_m)
    order = np.argsort(pair, kind="stable")  # each receiver's copies are in order of time
    rows = np.column_stack([order[:-1], order[1:]])
    one, two = rows.T
    apart_s = reading_s[one] - reading_s[two]
    miss_m = lead_m[one] - lead_m[two] - rate_m_s[one] * apart_s
    usable = (pair[one] == pair[two]) & (aircraft[one] != aircraft[two])
    usable &= (np.abs(apart_s) < _TOGETHER_S) & np.isfinite(miss_m)
    rows, miss_m = rows[usable], miss_m[usable]
    range_m, east_m, north_m = np.moveaxis(pairs["sight"][rows], 2, 0)
    receivers = np.column_stack(np.divmod(pair[rows[:, 0]], len(tracks)))
    lag_m = pairs["lag_m_s"][rows] * [_OLDEST_S, -_OLDEST_S]
    aged_m = miss_m.clip(lag_m.clip(max=0).sum(axis=1), lag_m.clip(min=0).sum(axis=1))
    swings = (np.diff(np.stack([east_m, north_m]) / range_m, axis=2)[:, :, 0] ** 2).sum(axis=0)
    each_way_m2 = tracks["site_m2"][receivers][..., [0, 2]].mean(axis=-1).clip(max=_EXCUSED_M**2)
    sites_m = np.sqrt((swings * each_way_m2).sum(axis=1))
    excess_m = (np.abs(miss_m - aged_m) - _SITE_SIGMAS * sites_m).clip(min=0)
    suspect = pairs["suspect"][rows].any(axis=1)
    found = Differences(
        miss_m, excess_m, suspect, range_m, east_m, north_m, aircraft[rows], receivers
    )
    telling = np.hypot(*(twice(part / range_m) for part in (east_m, north_m))) > _TELLING
    gross = (np.abs(miss_m) > _GROSS_M) & (range_m.max(axis=(1, 2), initial=0) < _HORIZON_M)
    if 4 * telling.sum() < len(miss_m) < 2 * gross.sum():
        telling |= gross  # claims that are thrown far all lie one way, though the aircraft do not
    return Traffic(found.only(telling), addresses, pairs["claim"][first])


def twice(values: Array) -> Array:
    """The double difference of something that each aircraft has at each receiver."""
    return np.asarray(values[:, 0, 0] - values[:, 0, 1] - values[:, 1, 0] + values[:, 1, 1])


def _rates(pair: Array, aircraft: Array, reading_s: Array, lead_m: Array) -> Array:
    """How fast each row's two clocks part, or NaN: the median of what single aircraft show."""
    pairs, which = np.unique(pair, return_inverse=True)
    run = which * (aircraft.max(initial=0) + 1) + aircraft
    order = np.argsort(run, kind="stable")
    edges = np.flatnonzero(np.diff(run[order], prepend=-1, append=-1))
    newest, oldest = order[edges[:-1]], order[edges[1:] - 1]
    long = reading_s[newest] - reading_s[oldest] > _SHORTEST_RUN_S
    newest, oldest = newest[long], oldest[long]
    slopes = (lead_m[newest] - lead_m[oldest]) / (reading_s[newest] - reading_s[oldest])
    slopes = slopes[np.lexsort((slopes, which[newest]))]
    counts = np.bincount(which[newest], minlength=len(pairs))
    middle = np.where(counts > 0, np.cumsum(counts) - (counts + 1) // 2, len(slopes))
    rates = np.append(slopes, np.nan)[middle]
    return np.asarray(np.where(np.abs(rates) < _MAX_RATE_M_S, rates, np.nan)[which])


@kernel
def _pair_up(
    window: Window,
    tracks: Array,
    members: Array,
    among: Array,
    now: float,
    serials: Array,
    pairs: Array,
) -> int:
    """Pair each member's latest copies with those of later members. Returns how many."""
    count = 0
    for place in range(len(members)):
        receiver = members[place]
        limit = count + min(2 * len(pairs) // len(members), len(pairs) - count)
        for serial in serials[: recall(window, tracks[receiver], now, SPAN_S, serials)]:
            message = message_of(window, serial)
            for other in range(message.first, message.first + message.count):
                peer = copy_at(window, other).receiver
                if among[peer] and peer > receiver and count < limit:
                    _describe(pairs[count], window, tracks, serial, other)
                    count += 1
    return count


@inner
def _describe(pair: Record, window: Window, tracks: Array, serial: int, other: int) -> None:
    message, one, two = message_of(window, serial), copy_at(window, serial), copy_at(window, other)
    claim = claim_of(message)
    east, north, _ = east_north_up(claim)
    for side in range(2):
        line = minus(claim, point_of(tracks[two.receiver if side else one.receiver]))
        pair.sight[0, side] = math.sqrt(dot(line, line)) + 1e-3
        pair.sight[1, side], pair.sight[2, side] = dot(line, east), dot(line, north)
    east_m, north_m, range_m = pair.sight[1], pair.sight[2], pair.sight[0]
    pair.lag_m_s = message.east_m_s * (east_m[0] / range_m[0] - east_m[1] / range_m[1])
    pair.lag_m_s += message.north_m_s * (north_m[0] / range_m[0] - north_m[1] / range_m[1])
    pair.claim[0], pair.claim[1], pair.claim[2] = claim
    pair.suspect = message.basis >= Basis.LOCATED.value
    pair.reading_s, pair.aircraft = one.reading_s, message.aircraft
    pair.lead_m = (one.reading_s - two.reading_s) * LIGHT_M_S - pair.sight[0, 0] + pair.sight[0, 1]
    pair.pair = one.receiver * len(tracks) + two.receiver
