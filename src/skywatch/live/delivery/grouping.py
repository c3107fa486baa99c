"""Which spells one source explains. These are pure functions of a scene.

A crowd that cannot be chance is an event, unless one that is known explains it. An event explains a
spell that began in its time and within its reach, with no clean traffic between the two.
"""

import functools
import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
import scipy

from skywatch.base.jit import Array
from skywatch.formats.alerts import EventNews
from skywatch.live.delivery.area_events import QUIET_S
from skywatch.live.delivery.corridors import PARTING_LOG_ODDS, Corridor
from skywatch.live.delivery.crowds import BURST_S, REACH_KM, SPELLS_PER_S, crowd_around, forerunners
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import circle, length, points

RIPE_S: Final = 6.0
"""By this long after a source comes on, most of its victims are listed and the rest are counted."""
FEWEST: Final = 3
HEARD_WITHIN_KM: Final = 200.0
"""About as well as who heard an aircraft can place it when no clock is usable."""
UNLIKE_ODDS, ALIKE_ODDS = 0.2, 5.0
"""Of a falsehood. One that is unlike an event's is left out, or the event's mark would hide it."""

SAME_STROKE_S: Final = 3 * BURST_S
"""Spells that began within this of one another may have been struck as one source came on."""

_WIDEST_KM = 460.0  # no transmitter on the ground strikes further off, whatever the refraction
_FAR_KM = 250.0  # at twice this distance, half as much clean traffic parts two places
_NEIGHBOURS, _LEAST_NEAR = 24, 0.08  # where fewer are struck, a new spell is as likely chance
_LEAST_NEAR_IF_OFF = 0.3  # for an aircraft that may only have switched ADS-B off
_FRINGE, _FRINGE_KM = 1.3, 60.0  # a source strikes a few aircraft this far beyond most


class Area(NamedTuple):
    lat: float
    lon: float
    radius_km: float

    @property
    def middle(self) -> Array:
        return _point(self.lat, self.lon)

    @property
    def fringe_km(self) -> float:
        return min(_FRINGE * self.radius_km, max(self.radius_km, _WIDEST_KM)) + _FRINGE_KM

    def apart_km(self, other: "Area") -> float:
        return math.dist(self.middle, other.middle)

    def adjoins(self, other: "Area") -> bool:
        return self.apart_km(other) <= self.fringe_km + other.fringe_km

    def is_concentric(self, other: "Area") -> bool:
        mean_km = math.sqrt(self.radius_km * other.radius_km)
        return self.apart_km(other) <= (mean_km + _FRINGE_KM) / 2


class Source(NamedTuple):
    """An event that goes on, and its spells' rows."""

    news: EventNews
    members: Array

    @property
    def name(self) -> str:
        return self.news.summary.area_event

    @property
    def area(self) -> Area:
        summary = self.news.summary
        return Area(summary.struck_lat, summary.struck_lon, summary.struck_radius_km)

    @property
    def since(self) -> float:
        return self.news.summary.spoofed_from

    def may_have_stopped(self, scene: Scene) -> bool:
        enough = max(FEWEST, scene.goes_on[self.members].sum() / 4)
        return bool(self.news.calm or self.news.unharmed >= enough)

    def is_on(self, scene: Scene) -> bool:
        return scene.goes_on[self.members].sum() >= FEWEST and not self.may_have_stopped(scene)

    def was_seen(self, scene: Scene, time: float | Array) -> Array:
        """Whether it was seen no long while before then."""
        seen = scene.last_seen[self.members].max(initial=self.news.summary.spoofed_until)
        return np.asarray(seen >= time - QUIET_S)


def area_of(scene: Scene, rows: Array) -> Area:
    """Returns the circle in which these were struck, or else heard.

    In time an event gathers some spells that are their aircraft's own. So later ones widen the
    circle only as far as there are more than chance would give.
    """
    rows = rows[scene.is_witnessed[rows]] if scene.is_witnessed[rows].any() else rows
    placed = rows[scene.is_placed[rows]]
    if len(placed) < min(FEWEST, len(rows)):
        lat, lon, radius_km = circle(scene.struck[rows])
        return Area(lat, lon, max(radius_km, HEARD_WITHIN_KM))
    places, since = scene.struck[placed], scene.since[placed]
    middle, is_first = np.median(places, axis=0), since <= _onset(scene, placed) + SAME_STROKE_S
    away_km = length(places - middle)
    later_km = np.sort(np.append(away_km[~is_first], 0.0))
    spared = np.sort(length(scene.census.places - middle)).searchsorted(later_km)
    excess = np.arange(len(later_km)) - spared * SPELLS_PER_S * np.ptp(since)
    is_own = away_km <= max(later_km[excess.argmax()], away_km[is_first].max())
    return Area(*circle(places[is_own]))


def find_crowd(scene: Scene, seed: int, free: Array) -> Array:
    """Returns the rows of one source's spells round this one, or none if they may be chance."""
    while len(crowd := crowd_around(scene, seed, free)):
        crowd = _with_its_stroke(scene, crowd, free)
        if len(near := _on_its_side(scene, crowd, seed)) == len(crowd):
            return _in_time(scene, crowd)
        free = np.isin(np.arange(len(free)), near)
    return crowd


def source_of(scene: Scene, crowd: Array, sources: Iterable[Source]) -> Source | None:
    """Returns the nearest that explains a crowd.

    A sudden one is a transmitter that has just come on. That is a known one only if it came on
    then too, or if it pulses or has been turned up, and so strikes round the same place.
    """
    area, onset = area_of(scene, crowd), _onset(scene, crowd)
    for source in sorted(sources, key=lambda each: area.apart_km(each.area)):
        if area.apart_km(source.area) > 2 * REACH_KM + source.area.radius_km:
            continue
        odds = np.median(scene.falsehoods.odds(crowd, source.members))
        was_seen = bool(source.was_seen(scene, onset))
        if abs(onset - source.since) <= BURST_S or (odds >= ALIKE_ODDS and was_seen):
            may_be = area.adjoins(source.area) or area.apart_km(source.area) <= _WIDEST_KM
        elif is_sudden(scene, crowd) and onset > source.since + SAME_STROKE_S:
            # A drag is found late, and its victims are dated by that.
            is_drag = scene.falsehoods.is_small[crowd].all() and odds >= UNLIKE_ODDS
            is_inside = is_drag and area.apart_km(source.area) <= source.area.radius_km
            may_be = (is_inside or area.is_concentric(source.area)) and was_seen
        else:
            may_be = area.apart_km(source.area) <= source.area.fringe_km
        if may_be and not _is_parted(scene, source, area.middle, crowd):
            return source
    return None


def past_source_of(scene: Scene, crowd: Array, ended: Iterable[Source]) -> Source | None:
    """Returns the event that has ended, if a backlog has only now brought this crowd of its own."""
    if (scene.learned[crowd] > scene.since[crowd]).mean() <= 0.5:
        return None
    area, onset = area_of(scene, crowd), _onset(scene, crowd)
    for source in ended:
        was_on = source.since - BURST_S <= onset <= source.news.summary.spoofed_until
        if was_on and area.adjoins(source.area):
            return source
    return None


def start_of(scene: Scene, members: Array) -> float:
    """Returns when its first victim was struck. One that only came just before a stroke is not."""
    since = scene.since[members]
    if is_sudden(scene, members):
        is_early = since < _onset(scene, members) - BURST_S
        odds = scene.falsehoods.odds(members[is_early], members[~is_early])
        since = np.append(since[~is_early], since[is_early][odds >= ALIKE_ODDS])
    return float(since.min())


def timely(scene: Scene, crowd: Array, source: Source) -> Array:
    """Leaves out of a crowd those that began before its source, unless that may have been on."""
    is_timely, members = scene.since[crowd] >= source.since - BURST_S, source.members
    struck = scene.is_news[members] & (scene.since[members] <= source.since + SAME_STROKE_S)
    was_seen_to_start = struck.sum() >= FEWEST or is_timely.mean() > 0.5
    return np.asarray(crowd[is_timely]) if was_seen_to_start else crowd


def is_early(scene: Scene, crowd: Array, sources: Iterable[Source], now: float) -> bool:
    """Whether a crowd should wait, as it may be only the first few of a known source's stroke."""
    area = area_of(scene, crowd)
    return now < _onset(scene, crowd) + RIPE_S and any(
        area.apart_km(each.area) <= 2 * REACH_KM for each in sources
    )


def candidates(scene: Scene, source: Source, free: Array, now: float) -> tuple[Array, Array]:
    """Returns the lone spells that may be this source's, but for any clean traffic between.

    Each comes with a doubt, by which the likeliest of several sources can be chosen.
    """
    area, rows = source.area, np.flatnonzero(free)
    away_km = length(scene.struck[rows] - area.middle)
    rows, away_km = (each[away_km <= area.fringe_km + REACH_KM] for each in (rows, away_km))
    since, is_spoofed = scene.since[rows], scene.is_spoofed[rows]
    odds = scene.falsehoods.odds(rows, source.members) if is_spoofed.any() else np.ones(len(rows))
    is_alike = odds >= ALIKE_ODDS
    with_first = scene.is_news[rows] & (abs(since - source.since) <= BURST_S)
    reach_km = np.where(is_alike | with_first, area.radius_km + REACH_KM, area.fringe_km)
    is_sure = scene.is_witnessed[rows] & scene.seen_to_begin[rows]
    blur_km = HEARD_WITHIN_KM / 2 * ~scene.is_placed[rows]
    is_near = away_km <= np.where(is_sure, reach_km, area.radius_km + blur_km)
    # Unless its alert should name the event, it waits for neighbours who may show another source.
    is_plain = is_alike | is_spoofed & (odds >= 0.5) & source.was_seen(scene, since)
    is_known = is_plain & (away_km <= area.fringe_km) | (now >= since + RIPE_S + 2)
    is_timely = (since >= source.since - BURST_S) | is_alike
    least_odds = np.where(is_spoofed, max(UNLIKE_ODDS, scene.lone_spoofs_per_hour), 0.0)
    is_usual = np.isin(is_spoofed, scene.is_spoofed[source.members]) & (odds >= least_odds)
    is_victim = np.isin(scene.aircraft[rows], scene.aircraft[source.members])
    is_own = is_near & is_known & is_timely & (is_usual | is_victim | with_first)
    is_open = is_own & ~(is_alike | with_first | is_victim)
    least = np.where(scene.is_witnessed[rows], _LEAST_NEAR, _LEAST_NEAR_IF_OFF)
    is_own[is_open] = _victims_near(scene, source, rows[is_open]) >= least[is_open]
    doubts = away_km / area.fringe_km - is_alike - with_first + bool(source.news.calm) / 2
    return rows[is_own], doubts[is_own]


def explained(scene: Scene, source: Source, rows: Array, are_due: Array) -> Array:
    """Returns those of its `candidates` that no clean traffic parts from it.

    That takes a while to tell, so of those outside its area only the ones that `are_due` are tried.
    """
    is_own = length(scene.struck[rows] - source.area.middle) <= source.area.radius_km
    for place in np.flatnonzero(are_due & ~is_own).tolist():
        is_own[place] = not _is_parted(scene, source, scene.struck[rows[place]], rows[[place]])
    return np.asarray(rows[is_own])


def neighbours(sources: list[Source]) -> list[tuple[Source, Source]]:
    """Returns the pairs whose areas may adjoin, in the order of `sources`."""
    areas = [each.area for each in sources]
    middles = np.reshape([each.middle for each in areas], (-1, 3))
    within_km = 2 * max((each.fringe_km for each in areas), default=0.0)
    pairs = scipy.spatial.KDTree(middles).query_pairs(within_km) if len(areas) > 1 else ()
    return [(sources[one], sources[other]) for one, other in sorted(pairs)]


def are_one(scene: Scene, one: Source, other: Source) -> bool:
    """Whether two events have grown together. Empty sky between them shows nothing."""
    area, members = other.area, np.append(one.members, other.members)
    if not area.adjoins(one.area):
        return False
    is_concentric = area.is_concentric(one.area)
    if not (is_concentric or abs(one.since - other.since) <= SAME_STROKE_S):
        return False
    wide_km = min(area.radius_km, one.area.radius_km) / 2
    corridor = Corridor(scene, scene.exposed(members), one.area.middle, area.middle, wide_km)
    struck, spared = corridor.middle()
    is_bridged = struck >= max(FEWEST, 2 * spared)
    return (is_concentric or is_bridged) and corridor.dip().log_odds < PARTING_LOG_ODDS / 3


def is_sudden(scene: Scene, rows: Array) -> bool:
    at_once = scene.seen_to_begin[rows] & (abs(scene.since[rows] - _onset(scene, rows)) <= BURST_S)
    return bool(at_once.mean() > 0.5)


@functools.lru_cache(256)
def _point(lat: float, lon: float) -> Array:
    return np.asarray(points([(lat, lon)])[0])


def _victims_near(scene: Scene, source: Source, rows: Array) -> Array:
    """Returns the share of each one's nearest neighbours that are this source's victims."""
    if not len(rows):
        return np.zeros(0)
    members = source.members[scene.is_witnessed[source.members]]
    victims = scene.one_each(members[scene.last_seen[members] > scene.judged - 2 * QUIET_S][::-1])
    if len(victims) < FEWEST:
        return np.ones(len(rows))
    spared, area = scene.exposed(source.members), source.area
    spared = spared[length(scene.census.places[spared] - area.middle) < area.fringe_km + REACH_KM]
    spared = spared[~np.isin(scene.census.aircraft[spared], scene.aircraft[victims])]
    places = np.concatenate([scene.present[victims], scene.census.places[spared]])
    count = min(_NEIGHBOURS, len(places))
    _, nearest = scipy.spatial.KDTree(places).query(scene.struck[rows], range(1, count + 1))
    return np.asarray(np.mean(nearest < len(victims), axis=1))


def _onset(scene: Scene, rows: Array) -> float:
    """A few that were broken already do not change this."""
    return float(np.sort(scene.since[rows])[(len(rows) - 1) // 4])


def _with_its_stroke(scene: Scene, crowd: Array, free: Array) -> Array:
    """A crowd is found round one of its spells. Adds those that began with it on its far side."""
    at_once = free & scene.is_news & (abs(scene.since - _onset(scene, crowd)) <= BURST_S)
    for _ in range(3 * is_sudden(scene, crowd)):
        area = area_of(scene, crowd)
        is_near = length(scene.struck - area.middle) <= area.fringe_km
        crowd = np.union1d(crowd, np.flatnonzero(at_once & is_near))
    return crowd


def _in_time(scene: Scene, crowd: Array) -> Array:
    """Leaves out those that began before the rest, unless they may be its first victims."""
    onset, area = _onset(scene, crowd), area_of(scene, crowd)
    is_timely = scene.since >= onset - BURST_S
    if is_sudden(scene, crowd):  # they had their fix until then, so no earlier loss was its work
        return np.asarray(crowd[is_timely[crowd]])
    is_first = forerunners(scene, area.middle, area.radius_km, onset) & scene.is_free
    is_first &= ~is_timely & (length(scene.struck - area.middle) <= area.fringe_km)
    first = np.flatnonzero(is_first)
    first = first[scene.falsehoods.odds(first, crowd) >= UNLIKE_ODDS]
    return np.union1d(crowd[is_timely[crowd]], first)


def _on_its_side(scene: Scene, crowd: Array, seed: int) -> Array:
    """Cuts a crowd where clean traffic crosses it. Returns the part that holds the seed."""
    places = scene.struck[crowd]
    middle = places.mean(axis=0)
    _, spreads, axes = np.linalg.svd(places - middle, full_matrices=False)
    along = (places - middle) @ axes[0]
    ends = (middle + np.quantile(along, share) * axes[0] for share in (0.1, 0.9))
    wide_km = float(spreads[1]) / len(crowd) ** 0.5
    dip = Corridor(scene, scene.exposed(crowd), next(ends), next(ends), wide_km).dip()
    sides = (places - dip.middle) @ axes[0] > 0
    return np.asarray(crowd[sides == sides[crowd == seed]]) if dip.parts else crowd


def _is_parted(scene: Scene, source: Source, place: Array, rows: Array) -> bool:
    exposed, area = scene.exposed(np.append(source.members, rows)), source.area
    wide_km = min(area.radius_km, area_of(scene, rows).radius_km) / 2
    log_odds = Corridor(scene, exposed, area.middle, place, wide_km).dip().log_odds
    return log_odds * max(math.dist(area.middle, place) / _FAR_KM, 1.0) >= PARTING_LOG_ODDS
