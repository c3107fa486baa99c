"""The one rule: an event holds what one source explains better than chance, or another, does.

`explained` sets each spell against its aircraft's own faults, and `log_odds_of_one` sets one source
against two. Opening, joining, merging and parting all ask those. They are pure functions.
"""

import functools
import math
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.alerts import EventNews
from skywatch.live.delivery.area_events import QUIET_S
from skywatch.live.delivery.crowds import BURST_S, SPELLS_PER_S, crowd_around
from skywatch.live.delivery.reach import HEARD_WITHIN_KM, Reach
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import WIDEST_KM
from skywatch.live.delivery.stories import circle, length, points

RIPE_S: Final = 6.0
"""By this long after a source comes on, most of its victims are listed and the rest are counted."""
FEWEST: Final = 3
UNLIKE_ODDS: Final = 0.2
"""Of a falsehood. One that is unlike an event's is left out, or the event's mark would hide it."""
SAME_STROKE_S: Final = 3 * BURST_S
"""Spells that began within this of one another may have been struck as one source came on."""
MERGING, PARTING = 2.0, -7.0
"""The log of the odds of one source, on which events that are known are merged or parted."""

_CROSSING_S = 200.0  # in which a source that stays on strikes as many again
_OFF = 0.002  # the chance that a source was on, though it seemed not to be
_STRUCK_BEFORE, _ONLY_OFF = 4.0, 0.25  # the odds for a known victim; and for ADS-B that has stopped
_BRIEF, _REPEATED = 0.01, 0.1  # for a spell that is brief so far; and for a receiver that flickers
_RENAMING_ODDS = 20.0
_SHARES = np.array([[0.05], [0.2], [0.5]])  # of its victims, on whom a source may have one effect
_NEW = -1.0  # a crowd is a new source's below this log of the odds for each known one
_RESUMED = 20.0  # the odds of a source that has paused, against a new one's
_ALIKE = 20.0  # the most that one falsehood adds to those, since two spoofers may share it
_TOUCHING_KM = 60.0


class Area(NamedTuple):
    lat: float
    lon: float
    radius_km: float

    @property
    def middle(self) -> Array:
        return _point(self.lat, self.lon)

    def apart_km(self, other: "Area") -> float:
        return math.dist(self.middle, other.middle)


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

    def chance_on(self, scene: Scene) -> float:
        """Returns how likely it is that it has not stopped, or paused."""
        enough = max(FEWEST, scene.goes_on[self.members].sum() / 4)
        return 0.0 if self.news.calm else 1 / (1 + (self.news.unharmed / enough) ** 2)

    def may_have_stopped(self, scene: Scene) -> bool:
        return self.chance_on(scene) <= 0.5

    def is_on(self, scene: Scene) -> bool:
        return scene.goes_on[self.members].sum() >= FEWEST and not self.may_have_stopped(scene)

    def shows_its_reach(self, scene: Scene) -> bool:
        """Whether its victims are still held. Traffic among those that are not shows nothing."""
        is_held = len(self.members) and scene.goes_on[self.members].mean() > 0.75
        return bool(is_held) or self.is_on(scene)

    def was_seen_to_start(self, scene: Scene) -> bool:
        first = self.members[scene.since[self.members] <= self.since + SAME_STROKE_S]
        return bool(scene.is_news[first].sum() >= FEWEST)

    def was_seen(self, scene: Scene, time: float | Array) -> Array:
        """Whether it was seen no long while before then."""
        seen = scene.last_seen[self.members].max(initial=self.news.summary.spoofed_until)
        return np.asarray(seen >= time - QUIET_S)


def area_of(scene: Scene, rows: Array) -> Area:
    """Returns the circle in which these were struck, or else heard."""
    rows = rows[scene.is_witnessed[rows]] if scene.is_witnessed[rows].any() else rows
    if len(placed := rows[scene.is_placed[rows]]) >= min(FEWEST, len(rows)):
        return Area(*circle(scene.struck[placed]))
    lat, lon, radius_km = circle(scene.struck[rows])
    return Area(lat, lon, max(radius_km, HEARD_WITHIN_KM))


def explained(
    scene: Scene, members: Array, reach: Reach, rows: Array, start: float, on: Array | float = 1.0
) -> Array:
    """Returns the odds that each of these spells is the work of these members' source.

    That is the rate at which it strikes aircraft so, there and then, over that of their own faults.
    It was first seen at `start`, and `on` is the chance that it had not stopped as each began.
    """
    since, is_spoofed = scene.since[rows], scene.is_spoofed[rows]
    victims = scene.one_each(members)
    at_once = (scene.is_news[victims] & (abs(scene.since[victims] - start) <= BURST_S)).sum()
    # Had it been on sooner, it would have struck others meanwhile, and those of a stroke by then.
    missed = len(victims) * (start - since) / _CROSSING_S + at_once * (at_once >= FEWEST) * 2
    # With nobody unharmed in its reach, nothing shows that it is off, or that a spell is too brief.
    unrefuted = math.exp(-reach.unharmed)
    on = np.where(since < start - BURST_S, np.exp(-missed.clip(0)), np.maximum(on, unrefuted))
    on = np.maximum(on, _OFF)
    is_stroke = (scene.seen_to_begin & scene.is_witnessed)[rows] & (at_once > 1)
    is_stroke &= abs(since - start) <= BURST_S
    odds = reach.shares(scene, rows) * np.where(is_stroke, 0.5 / BURST_S, on / _CROSSING_S)
    odds /= SPELLS_PER_S
    if is_spoofed.any():
        likeness = scene.falsehoods.odds(rows, members)
        odds *= likeness * (is_stroke | (likeness >= UNLIKE_ODDS))
        odds[is_spoofed] /= max(1.0, 10 * scene.lone_spoofs_per_hour)
    odds[np.isin(scene.aircraft[rows], scene.aircraft[members])] *= _STRUCK_BEFORE
    odds[scene.is_brief[rows] & ~is_stroke] *= max(_BRIEF, unrefuted)
    odds[scene.is_repeated[rows]] *= _REPEATED
    odds[~scene.is_witnessed[rows]] *= _ONLY_OFF
    return np.asarray(odds * _usual(scene, members, rows, odds))


def log_odds_of_one(scene: Scene, one: Array, other: Array, on: float | None = None) -> float:
    """Returns the log of the odds that one source struck both sets of spells, and not two.

    If the other set has a later stroke of its own, `on` is the chance that the first's source had
    not paused. It may then have changed its strength, but not its place.
    """
    if not _may_touch(area_of(scene, one), area_of(scene, other), WIDEST_KM):
        return -math.inf
    both = np.append(one, other)
    first, second = Reach(scene, one, both), Reach(scene, other, both)
    if on is None:
        odds, log_fit = 1.0, Reach(scene, both).log_fit
    else:
        odds, log_fit = on + (1 - on) * _RESUMED, first.log_fit_with(second)
    odds *= min(np.median(scene.falsehoods.odds(other, one)), _ALIKE)
    return math.log(odds) + log_fit - first.log_fit - second.log_fit


def find_crowd(scene: Scene, seed: int, free: Array) -> Array:
    """Returns the rows of one source's spells round this one, or none if they may be chance."""
    while len(crowd := crowd_around(scene, seed, free)):
        crowd = _gathered(scene, crowd, free)
        if len(crowd) < 2 or not len(beyond := parted(scene, crowd, 0.0, seed)):
            return crowd[: len(crowd) * (len(crowd) > 1)]
        (free := free.copy())[beyond] = False
    return crowd


def parted(scene: Scene, rows: Array, below: float, kept: int) -> Array:
    """Returns those that a second source explains better, if any, on the side away from `kept`."""
    victims = scene.one_each(rows[scene.is_witnessed[rows]])
    if len(victims) < 2 * FEWEST:
        return rows[:0]
    middle = scene.met[victims].mean(axis=0)
    axis = np.linalg.svd(scene.met[victims] - middle, full_matrices=False)[2][0]
    along = np.sort((scene.met[victims] - middle) @ axis)
    counts = np.arange(FEWEST, len(along) - FEWEST + 1)  # of those before each cut
    cut = counts[(along.cumsum()[counts - 1] ** 2 / (counts * (len(along) - counts))).argmax()]
    is_far = (scene.met[rows] - middle) @ axis > along[cut - 1 : cut + 1].mean()
    for _ in range(2):  # a straight cut leaves some on the wrong side
        if not FEWEST <= is_far.sum() <= len(rows) - FEWEST:
            return rows[:0]
        reaches = Reach(scene, rows[is_far]), Reach(scene, rows[~is_far])
        is_nearer = np.greater(*(each.shares(scene, np.append(rows, kept)) for each in reaches))
        is_far = is_nearer[:-1] != is_nearer[-1]
    own, far = rows[~is_far], rows[is_far]
    is_parted = min(len(own), len(far)) >= FEWEST and log_odds_of_one(scene, own, far) < below
    return far if is_parted else rows[:0]


def source_of(scene: Scene, crowd: Array, sources: Iterable[Source]) -> Source | None:
    """Returns the likeliest that explains a crowd better than a new one would."""
    began, found = onset(scene, crowd), dict[float, Source | None]({_NEW: None})
    # A drag is found late, and its victims are dated by that.
    is_stroke = _is_sudden(scene, crowd) and not scene.falsehoods.is_small[crowd].all()
    for source in sources:
        if not len(source.members):  # it has ended, or 0.5 saved none, so its circle must do
            was_on = began >= source.since - BURST_S and source.was_seen(scene, began)
            if was_on and _may_touch(area_of(scene, crowd), source.area):
                found[MERGING] = source
        elif not is_stroke or began <= source.since + SAME_STROKE_S:
            found[log_odds_of_one(scene, source.members, crowd)] = source
        elif source.was_seen(scene, began):
            found[log_odds_of_one(scene, source.members, crowd, source.chance_on(scene))] = source
    return found[max(found)]


def timely(scene: Scene, crowd: Array, source: Source) -> Array:
    """Leaves out of a crowd those that began before its source, unless that may have been on."""
    is_timely = scene.since[crowd] >= source.since - BURST_S
    is_dated = source.was_seen_to_start(scene) or is_timely.mean() > 0.5
    return np.asarray(crowd[is_timely]) if is_dated else crowd


def are_one(scene: Scene, one: Source, other: Source) -> bool:
    """Two that were seen to come on at different times have been told apart already."""
    first, second = sorted((one, other), key=lambda each: each.since)
    is_new = second.since > first.since + SAME_STROKE_S and second.was_seen_to_start(scene)
    may_be = not is_new and _may_touch(one.area, other.area)
    return may_be and log_odds_of_one(scene, first.members, second.members) > MERGING


def _is_sudden(scene: Scene, rows: Array) -> bool:
    at_once = scene.seen_to_begin[rows] & (abs(scene.since[rows] - onset(scene, rows)) <= BURST_S)
    return bool(at_once.mean() > 0.5)


def onset(scene: Scene, rows: Array) -> float:
    """A few that were broken already do not change this."""
    rows = rows[scene.seen_to_begin[rows]] if scene.seen_to_begin[rows].mean() > 0.5 else rows
    return float(np.sort(scene.since[rows])[(len(rows) - 1) // 4])


@functools.lru_cache(256)
def _point(lat: float, lon: float) -> Array:
    return np.asarray(points([(lat, lon)])[0])


def _may_touch(one: Area, other: Area, within_km: float = 0.0) -> bool:
    """One source's victims are all of a piece. Empty sky between two sets is no sign of that."""
    return one.apart_km(other) <= max(one.radius_km + other.radius_km + _TOUCHING_KM, within_km)


def _gathered(scene: Scene, crowd: Array, free: Array) -> Array:
    """A crowd is a circle round one spell. Returns what the source of most of it explains."""
    effects, start = scene.effects[crowd], onset(scene, crowd)
    crowd = crowd[(effects == np.bincount(effects).argmax())]
    for _ in range(3):
        reach = Reach(scene, crowd)
        rows = np.flatnonzero(free & (length(scene.met - reach.middle) <= WIDEST_KM))
        before, crowd = crowd, rows[explained(scene, crowd, reach, rows, start) > 1]
        if len(crowd) < 2 or np.array_equal(before, crowd):
            break
    return crowd


def _usual(scene: Scene, members: Array, rows: Array, odds: Array) -> Array:
    """Returns how far each one's effect is this source's own, from 0 to 1.

    One that would rename the event must be shown by all such spells together, against the victims
    that have not had it.
    """
    counts, effects = np.bincount(scene.effects[members], minlength=3), scene.effects[rows]
    seen = np.bincount(scene.effects[members[scene.is_news[members]]], minlength=3)
    usual = np.minimum(4 * (seen + 1) / (seen.sum() + 1), 1.0)
    renaming = scene.NO_FIX if counts[scene.SPOOFED] else scene.SPOOFED
    if not counts[renaming] and len(own := odds[effects == renaming]):
        logs = np.log1p(_SHARES * own).sum(axis=1) - _SHARES[:, 0] * len(scene.one_each(members))
        usual[renaming] = np.exp(logs.clip(max=50)).mean() >= _RENAMING_ODDS
    return np.asarray(usual[effects])
