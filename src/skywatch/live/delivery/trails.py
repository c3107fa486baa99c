"""Where the aircraft round an event have flown while its source was on, and where it struck them.

None of this is saved. A successor has the spells, and gathers the rest again.
"""

import functools
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.live.delivery.crowds import BURST_S, REACH_KM
from skywatch.live.delivery.grouping import FEWEST, Source
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import SPARED_AT, Flights
from skywatch.live.delivery.stories import length

_EVERY_S, _MOST_COUNTS = 30.0, 60
_BEFORE_S: Final = 15.0  # a flight that is struck this soon after a count was hardly spared in it
_REFIT_S: Final = 600.0  # at most; a young event is fitted whenever its age has doubled
_SAME_KM: Final = 25.0


class _Count(NamedTuple):
    time: float
    aircraft: Array
    places: Array  # as in `Flights`


class Trails:
    """Of one event."""

    def __init__(self) -> None:
        self._counts: deque[_Count] = deque(maxlen=_MOST_COUNTS)
        self._began = self._due = 0.0
        self._fitted = 0.0  # the time of the newest count that has been given out

    def take(self, scene: Scene, source: Source) -> Callable[[], Flights] | None:
        """Returns a way to its flights, if they are worth fitting again. Any thread may call it."""
        now, counts = scene.judged, self._counts
        if source.news.calm:
            while len(counts) > 1 and counts[-1].time > source.news.summary.spoofed_until:
                counts.pop()
            is_due = bool(counts) and counts[-1].time != self._fitted
        elif is_due := scene.is_counted and not (counts and now < counts[-1].time + _EVERY_S):
            if not (counts and source.may_have_stopped(scene)):
                counts.append(_count(scene, source))
            is_due = now >= self._due
        if not is_due or not (struck := _struck(scene, source)):
            return None
        self._began, self._fitted = self._began or now, counts[-1].time
        self._due = now + min(now - self._began, _REFIT_S)
        return functools.partial(_flights, [*counts], *struck)


def _count(scene: Scene, source: Source) -> _Count:
    census, area, rows = scene.census, source.area, scene.just_spared
    rows = rows[length(census.places[rows] - area.middle) <= area.radius_km + REACH_KM]
    return _Count(
        scene.judged, census.aircraft[rows], np.c_[census.places[rows], census.altitude_m[rows]]
    )


def _struck(scene: Scene, source: Source) -> tuple[Array, Array, Array] | None:
    """Returns each victim's address, and when and where it was first struck, if enough are placed.

    One that was struck as the source came on counts from a moment before, so that it is spared in
    no count. One that is not placed is known only to have been spared before.
    """
    members = source.members[scene.is_witnessed[source.members]]
    rows = scene.one_each(members[np.argsort(scene.since[members], kind="stable")])
    places = np.c_[scene.struck[rows], scene.altitude_m[rows]]
    places[:, 3] = np.where(np.isnan(places[:, 3]), scene.last_altitude_m[rows], places[:, 3])
    places[~scene.is_placed[rows]] = np.nan
    if scene.is_placed[rows].sum() < FEWEST:
        return None
    return scene.aircraft[rows], scene.since[rows] - BURST_S, places


def _flights(counts: list[_Count], victims: Array, since: Array, struck: Array) -> Flights:
    """A flight was spared where it was first and last counted, and where it came nearest."""
    addresses = np.concatenate([each.aircraft for each in counts])
    times = np.repeat([each.time for each in counts], [len(each.aircraft) for each in counts])
    places = np.concatenate([each.places for each in counts])
    every = np.union1d(addresses, victims)
    until = np.full(len(every), np.inf)
    until[every.searchsorted(victims)] = since - _BEFORE_S
    numbers = every.searchsorted(addresses)
    is_before = times < until[numbers]
    numbers, times, places = numbers[is_before], times[is_before], places[is_before]
    flights = Flights(np.full((len(every), SPARED_AT, 4), np.nan), np.full((len(every), 4), np.nan))
    flights.struck[every.searchsorted(victims)] = struck
    away_km = length(places[:, :3] - np.nanmean(struck[:, :3], axis=0))
    for slot, measure in enumerate((away_km, times, -times)):
        order = np.lexsort((measure, numbers))
        own, firsts = np.unique(numbers[order], return_index=True)
        at = places[order[firsts]]
        apart_km = np.linalg.norm(flights.spared[own, :, :3] - at[:, None, :3], axis=2)
        is_new = ~(apart_km < _SAME_KM).any(axis=1)
        flights.spared[own[is_new], slot] = at[is_new]
    return flights
