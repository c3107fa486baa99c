"""When each recorded connection is sure to have existed, which shows whether two overlapped.

The rows may be those of only some aircraft.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import permutations
from typing import Final

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.core.intake import stamps
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, YOUNG
from skywatch.history.archive.tables.contents import sent

_DOUBT_S: Final = 2 * LIVE_S  # a queued connection's stream may begin, before its age shows it open
_FRAME: Final = ["head", "body", "signal"]
_COMPARED: Final = 16


def lives(rows: Array) -> tuple[Array, Array]:
    """The first time of each row's connection, and its last. An undated backlog may be read long
    after its feeder has left, so it prolongs none. A dated row's age counts for a little less, as
    frames that were already on their way when its connection opened are not on that."""
    feeds, times, undated = feeds_of(rows), sent(rows), are_undated(rows)
    age_s = stamps.split(rows["stamp"])[0] - np.where(undated, 0.0, LIVE_S)
    opened = least_of_equals(feeds, np.minimum(times, rows["server_time"] - age_s))
    queued = undated & (rows["flags"] & YOUNG != 0)
    closed = -least_of_equals(feeds, -np.where(undated, opened - LIVE_S * queued, times))
    for streams in _streams_of(rows, rows["receiver"][queued & (rows["clock"] == 0)]):
        for own, other in permutations(streams, 2):
            older = opened[other[0]] < opened[own[0]] - _DOUBT_S
            if queued[own[0]] and older and not undated[other].any():
                opened[own] = _began_by(rows[own[:_COMPARED]], rows[other], opened[own[0]])
    return opened, closed


def _streams_of(rows: Array, receivers: Array) -> Iterable[list[Array]]:
    """For each of those receivers, the places of each connection's rows."""
    streams = defaultdict(list)
    if len(receivers):
        places = in_streams(rows, np.flatnonzero(np.isin(rows["receiver"], receivers)))
        for stream in np.split(places, np.flatnonzero(np.diff(feeds_of(rows.take(places)))) + 1):
            streams[rows["receiver"][stream[0]]].append(stream)
    return streams.values()


def _began_by(queued: Array, older: Array, opened: float) -> float:
    """The latest time at which a connection to a paused node can have begun, by its first rows.

    If an older connection carried anything once it was open, its stream began no later than that,
    and so with one of the older one's rows.
    """
    times = sent(older)
    if times[-1] < opened:
        return opened
    for start in range(int(np.argmax(times >= opened)), -1, -1):
        if times[start] < opened - _DOUBT_S:
            break
        length = min(len(queued), len(older) - start)
        if np.array_equal(queued[_FRAME][:length], older[_FRAME][start : start + length]):
            return min(float(times[start]), opened)
    return opened


def in_streams(rows: Array, places: Array) -> Array:
    """Those places by connection, and then in the order of its stream."""
    found = rows.take(places)
    return places[np.lexsort((found["id"], found["server_time"], feeds_of(found)))]


def feeds_of(rows: Array) -> Array:
    return np.asarray(rows["receiver"].astype("i8") << 16 | rows["connection"])


def least_of_equals(keys: Array, values: Array) -> Array:
    """For each row, the least value of all that have its key."""
    coded = pa.array(keys).dictionary_encode()
    each, least = coded.indices.to_numpy(), np.full(len(coded.dictionary), np.inf)
    np.minimum.at(least, each, values)
    return np.asarray(least[each])


def are_undated(rows: Array) -> Array:
    return np.asarray((rows["flags"] & BACKLOG != 0) & (rows["lag_s"] == 0))
