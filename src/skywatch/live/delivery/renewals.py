"""When an area event has changed so much that a person who has marked it should look again."""

from typing import Literal, TypeAlias

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.alerts import Extent
from skywatch.live.delivery.crowds import BURST_S
from skywatch.live.delivery.grouping import FEWEST, SAME_STROKE_S, UNLIKE_ODDS, Area, Source
from skywatch.live.delivery.scene import Scene

Renewal: TypeAlias = Literal["grew", "moved", "resumed", "spoofs", "jams"]

_HOLDS_S = 3.0  # for which a receiver may keep its fix, once a source has come on
_PAUSE_S = 20.0  # a source that stops for less than this only pulses
_FEWEST, _NARROWEST_KM = 5, 50.0  # a smaller event may double or move by chance


def renewal_by(scene: Scene, source: Source, joining: Array) -> Renewal | None:
    """Returns what these new members change, of all but its size. It does not have them yet."""
    news, spoofed = source.news, joining[scene.is_spoofed[joining]]
    if len(spoofed) and news.summary.spoofed_count == 0:
        return "spoofs"
    began = float(scene.since[joining].max())
    lost = scene.since[joining[scene.effects[joining] == scene.NO_FIX]]
    if len(lost) and news.summary.kind == "spoofing" and np.median(lost) > source.since + _HOLDS_S:
        return "jams"
    if began <= news.marked_at.time + SAME_STROKE_S:
        return None
    if len(spoofed) and np.median(scene.falsehoods.odds(spoofed, source.members)) < UNLIKE_ODDS:
        return "spoofs"
    is_plain = len(spoofed) or len(joining) >= FEWEST  # a lone loss may be the aircraft's own
    was_calm = is_plain and news.calm and began > news.calm + _PAUSE_S
    return "resumed" if was_calm else _new_stroke(scene, source.members, joining)


def renewal_of(before: Extent, now: Extent) -> Renewal | None:
    """Aircraft come and go, and are found late. So to double, its area must double too."""
    radius_km = max(before.radius_km, _NARROWEST_KM)
    if now.aircraft >= 2 * max(before.aircraft, _FEWEST) and now.radius_km**2 >= 2 * radius_km**2:
        return "grew"
    apart_km = Area(before.lat, before.lon, 0.0).apart_km(Area(now.lat, now.lon, 0.0))
    return "moved" if apart_km > radius_km else None


def _new_stroke(scene: Scene, members: Array, joining: Array) -> Renewal | None:
    """Returns what it means, if as many have been struck at once as were still affected."""
    rows, since = np.append(members, joining), scene.since[joining].max() - 2 * BURST_S
    earlier = scene.one_each(rows[scene.since[rows] < since][::-1])
    is_left = scene.goes_on[earlier] | (scene.last_seen[earlier] >= since + 2 * BURST_S - _PAUSE_S)
    is_new = ~np.isin(scene.aircraft[rows], scene.aircraft[earlier[is_left]])
    struck = scene.one_each(rows[(scene.since[rows] >= since) & scene.is_news[rows] & is_new])
    left = int(is_left.sum())
    if len(struck) < max(FEWEST + 1, left):
        return None
    if len(earlier) >= max(2 * left, 1):
        return "resumed"
    # A drag's victims are found in a rush, long after they were struck.
    return None if scene.falsehoods.is_small[struck].mean() > 0.5 else "grew"
