"""What shows that a source has stopped: aircraft that cross its area unharmed.

Hearing no victim shows nothing, since the receivers there may have gone. The evidence is a running
sum, in victims that have recovered there. Each new victim takes from it. It must outweigh those
that are still affected there, and those that fell silent.
"""

from typing import NamedTuple

import numpy as np
import scipy

from skywatch.base.jit import Array
from skywatch.live.delivery.crowds import BURST_S
from skywatch.live.delivery.grouping import FEWEST, Area, Source
from skywatch.live.delivery.membership import among
from skywatch.live.delivery.reach import HEARD_WITHIN_KM
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import length

_PER_VICTIM = 2.0  # taken by a new one: more than it adds by leaving, with those spared beside it
_PER_STRANGER = 0.7  # times the share that is struck, since it may be one that is spared anyway
_LEAST_SHARE = 0.3  # or chance, which gives a few victims too, would outweigh the strangers
_BY_CHANCE = 0.05  # of the aircraft in an area, that may be affected with no source
_PER_AFFECTED, _PER_SILENT = 1.5, 0.5  # needed for each victim that has not left
_NARROWEST_KM, _LEFT_KM = 25.0, 100.0  # the least radius; and how far beyond it a victim has left
_AT_ONCE_S_PER_KM = 0.2  # of an area's radius: a fortieth of the time that it takes to cross
_CROSSING_S = 600.0  # an aircraft that fell silent earlier would have left the area anyway
_LATELY_S, _SILENCE_S = 15.0, 60.0  # a short spell may be over before it has joined
_RELEASED = 0.4  # recoveries for each victim that is left, which no source that is on would allow
_RELEASE_S, _HELD_KM = 60.0, 200.0  # within which they come; and from two of a neighbour's victims
_SPOT_AIRCRAFT, _SPOT_CHANCE = 30, 0.05
_SLOW = 0.25  # of receivers, that take minutes to recover
_REMEMBERED_S = 3600.0


class Reading(NamedTuple):
    affected: Array  # a row for each aircraft that is affected, and has not left the area
    share: float
    unharmed: float
    is_calm: bool
    seen: float | None  # when it last affected aircraft, if lately more than chance would
    released: float | None  # when it stopped, if it has and the recoveries show that


class Crossings:
    """Of one event. It counts none that were in the area when it was made."""

    def __init__(self, credited: set[str]) -> None:
        """`credited` has the keys of the spells whose recoveries an earlier dispatcher counted."""
        self._counted: dict[int, float] = {}  # when each stranger was last in the area
        self._radius_km = 0.0
        self._heard: dict[str, float] | None = None  # when each spell was last heard there
        self._recovered: list[tuple[float, Array]] = []  # when and where, of those in the sum
        self._credited = {*credited}

    def read(self, scene: Scene, source: Source, others: Array) -> Reading:
        """`others` are the rows of the victims of other sources that are plainly on."""
        news, members, area = source.news, source.members, source.area
        area = area._replace(radius_km=max(area.radius_km, _NARROWEST_KM))
        away_km = length(scene.present[members] - area.middle)
        is_known = np.isfinite(scene.last_placed[members])
        is_there = ~is_known | (away_km <= area.radius_km + min(_LEFT_KM, area.radius_km / 2))
        is_there &= scene.is_tracked[members] | (
            length(scene.heard[members] - area.middle) <= area.radius_km + 1.5 * HEARD_WITHIN_KM
        )
        there = members[is_there & scene.is_witnessed[members]]
        inside = self._exposed_inside(scene, members, area)
        released = max(2 * FEWEST, _RELEASED * scene.goes_on[there].sum())
        if len(others) and self._most_at_once() >= released:  # a neighbour may hold the rest
            away_km, _ = scipy.spatial.KDTree(scene.present[others]).query(
                scene.present[there], [2]
            )
            there = there[(away_km[:, 0] > _HELD_KM) | scene.has_recovered[there]]
        affected, share = scene.one_each(there[scene.goes_on[there]]), news.share
        if news.unharmed < 1 and scene.is_counted and len(affected):
            struck = (length(scene.present[affected] - area.middle) <= area.radius_km).sum()
            share = round(float((struck + 1) / (struck + len(inside) + 2)), 2)
        lately = there[scene.goes_on[there] | (scene.last_seen[there] > scene.judged - _LATELY_S)]
        cost = _PER_VICTIM * self._victims(scene, lately, area)
        kept = max(news.unharmed - cost, 0.0)
        self._recovered = self._recovered if kept else []
        strangers = self._strangers(scene, members, inside, area)
        unharmed = kept + self._recoveries(scene, there, area)
        unharmed += _PER_STRANGER * max(share, _LEAST_SHARE) * strangers
        with_stroke = scene.is_news[affected] & (scene.since[affected] <= news.marked_at.time)
        excess = max(len(affected) - _BY_CHANCE * len(inside), float(with_stroke.sum()))
        needed = _PER_AFFECTED * excess + _PER_SILENT * _silent(scene, there)
        victims = news.summary.aircraft_count or FEWEST
        is_calm = (kept if cost else unharmed) >= max(needed, min(FEWEST, 2 * victims / 3))
        recovered = np.reshape([place for _, place in self._recovered], (-1, 3))
        placed = affected[np.isfinite(scene.last_placed[affected])]
        is_calm = is_calm and not _has_hot_spot(scene.present[placed], recovered)
        is_seen = not is_calm and len(scene.one_each(lately)) > _BY_CHANCE * len(inside)
        seen = float(scene.last_seen[lately].max()) if is_seen else None
        released = self._released() if is_calm else None
        return Reading(affected, share, round(unharmed, 2), is_calm, seen, released)

    def _most_at_once(self) -> int:
        """Of the recoveries. A source that is on lets a few go too, as they fly out."""
        times = np.sort([time for time, _ in self._recovered])
        within = times.searchsorted(times + _RELEASE_S) - np.arange(len(times))
        return int(within.max(initial=0))

    def _released(self) -> float | None:
        """Receivers recover soon after it stops, or late, or never. So the early ones date that."""
        if len(times := np.sort([time for time, _ in self._recovered])) < 2:
            return None
        return float(times[times <= times[len(times) // 4] + BURST_S].max())

    def _victims(self, scene: Scene, rows: Array, area: Area) -> int:
        """Counts those with a new spell inside it, or with one that is heard after a silence."""
        is_inside = length(scene.struck[rows] - area.middle) <= area.radius_km + _NARROWEST_KM
        is_old = scene.since[rows] < scene.judged - _SILENCE_S
        spells = [scene.spells[row] for row in rows[is_inside & (scene.is_news[rows] | is_old)]]
        now = {scene.spells[row].key: scene.judged for row in rows.tolist()}
        before = now if self._heard is None else self._heard
        self._heard = {key: t for key, t in (before | now).items() if t > scene.judged - _SILENCE_S}
        return len({each.aircraft for each in spells if each.key not in before})

    def _recoveries(self, scene: Scene, there: Array, area: Area) -> int:
        """Counts the new ones that did not just fly out: they were no further out, or not alone."""
        rows = there[scene.has_recovered[there] & scene.is_witnessed[there]]
        keys = [scene.spells[row].key for row in rows.tolist()]
        self._credited.intersection_update(keys)
        then_km, now_km = (length(at[rows] - area.middle) for at in (scene.struck, scene.present))
        is_known = scene.is_placed[rows] & scene.is_tracked[rows]
        is_deeper, is_further = is_known & (now_km <= then_km), is_known & (now_km > then_km)
        times = np.sort(scene.last_seen[scene.one_each(rows)])
        within_s = np.clip(_AT_ONCE_S_PER_KM * area.radius_km, BURST_S, 30.0)
        earliest, latest = scene.last_seen[rows] - within_s, scene.last_seen[rows] + within_s
        at_once = times.searchsorted(latest, "right") - times.searchsorted(earliest)
        is_new = np.array([key not in self._credited for key in keys], bool)
        is_new &= is_deeper | (at_once >= 2 + is_further)
        self._credited.update(key for key, new in zip(keys, is_new.tolist(), strict=True) if new)
        self._recovered += [(scene.last_seen[row], scene.present[row]) for row in rows[is_new]]
        return len(np.unique(scene.aircraft[rows[is_new]]))

    def _strangers(self, scene: Scene, members: Array, inside: Array, area: Area) -> int:
        """Counts the new ones that have come through its middle, or as near as they will."""
        if not scene.is_counted:
            return 0
        census, counted = scene.census, self._counted
        km_s = census.motion(inside)[:, :3]
        outwards = np.einsum("ij,ij->i", census.places[inside] - area.middle, km_s)
        addresses = census.aircraft[inside]
        is_new = ~np.isin(addresses, [*counted])
        is_first = area.radius_km > 1.1 * self._radius_km  # these have not come: it has grown
        has_crossed = is_new & (outwards >= 0)
        counted |= dict.fromkeys(addresses[~is_new | has_crossed | is_first].tolist(), scene.judged)
        self._counted = {a: t for a, t in counted.items() if t > scene.judged - _REMEMBERED_S}
        if is_first:
            self._radius_km = area.radius_km
            return 0
        victims = scene.aircraft[members[scene.has_recovered[members]]]
        return int((has_crossed & ~np.isin(addresses, victims)).sum())

    @staticmethod
    def _exposed_inside(scene: Scene, members: Array, area: Area) -> Array:
        exposed = scene.exposed(members)
        return np.asarray(
            exposed[length(scene.census.places[exposed] - area.middle) <= area.radius_km]
        )


def _has_hot_spot(affected: Array, recovered: Array) -> bool:
    """Whether hardly any has recovered in some part of the area, as if it had a second source.

    Takes `points`. Receivers that are only slow to recover are spread among the rest.
    """
    if len(affected) <= FEWEST or len(recovered) < FEWEST:
        return False
    places = np.concatenate([affected, recovered])
    counts = np.arange(1, min(_SPOT_AIRCRAFT, len(places)))
    _, nearest = scipy.spatial.KDTree(places).query(affected, counts + 1)
    usual = max(len(affected) / len(places), _SLOW)
    chances = scipy.special.bdtrc((nearest < len(affected)).cumsum(axis=1) - 1, counts, usual)
    return bool(chances.min() * len(affected) < _SPOT_CHANCE)


def _silent(scene: Scene, there: Array) -> int:
    """Counts the victims that are no longer heard, and were not heard to recover."""
    newest = scene.one_each(there[::-1])
    rows = newest[
        ~scene.has_recovered[newest] & (scene.last_seen[newest] > scene.judged - _CROSSING_S)
    ]
    is_heard = np.isin(scene.aircraft[rows], scene.aircraft[scene.goes_on])
    return int((~is_heard & ~among(scene.aircraft[rows], scene.census.aircraft)).sum())
