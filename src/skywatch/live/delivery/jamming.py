"""Opens area events of jamming, keeps them up to date, and gives them the spoofing in their area.

An event is a circle. It opens around a crowd of aircraft with no fix that cannot be chance, and
goes on while some of its aircraft are still in such a crowd. So a broken GPS that flies into it is
counted, but cannot keep it going. Nor can aircraft that have left it behind.
"""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Delivery, Jam
from skywatch.formats.routes import Routes
from skywatch.live.delivery.area_events import REMEMBER_ENDED_S, AreaEvents, Event
from skywatch.live.delivery.areas import NEAR_KM, QUIET_S, REACH_KM
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.fixes import FEWEST, Fixes, Scene
from skywatch.live.delivery.manners import BURST_S
from skywatch.live.delivery.recovery import RECOUNTED_S, Area
from skywatch.live.delivery.respites import Respites
from skywatch.live.delivery.stories import circle, heard, length, points

OPENING_CHANCE: Final = 1e-5
LASTING_CHANCE: Final = 1e-3
MARGIN_KM: Final = 100.0
"""An aircraft that loses its fix this far outside an event's circle is one of its own."""

_EVERY_S = 0.5
_RENEW_S = 5.0  # an event that goes on unchanged is saved this often
_TRIALS = 8  # aircraft that are tested in one look: of each event, and of those in none


class JamWatch(Fixes):
    def __init__(self) -> None:
        super().__init__()
        self._looked = -math.inf
        self._tried: dict[str, float] = {}  # when each aircraft in no event was last tested
        self.respites = Respites()

    def take(self, outcome: Outcome, routes: Routes | None) -> None:
        super().take(outcome, routes)
        self.respites.take(outcome)

    def look(
        self, state: Dispatcher, now: float, judged: float
    ) -> tuple[list[Jam], list[Delivery]]:
        """Changes the state, and returns what to save of that. See `scene` for the times."""
        if now < self._looked + _EVERY_S:
            return [], []
        self._looked, scene, jams = now, self.scene(now, judged), []
        for jam in self._changes(scene, state.areas, now, judged) if scene else ():
            state.areas.strike(jam)
            jams.append(jam)
        return jams, state.move(dict(_spoofing_within(state, judged)), now)

    def _changes(self, scene: Scene, areas: AreaEvents, now: float, judged: float) -> Iterator[Jam]:
        """Each must be applied before the next is asked for."""
        free = np.ones(len(scene.rows), bool)
        for event, jam in areas.jams():
            members = np.flatnonzero(free & _belong(scene, event, jam, judged))
            free[members] = False
            area = Area(self, event, jam, scene, members)
            news = _renewed(scene, event, jam, members, now)
            if news and (news.aircraft or not area.is_left_behind()):
                moved = replace(news, issued=jam.issued, quorum=jam.quorum)
                quorum = Area(self, event, moved, scene, members).quorum(now)
                yield replace(news, quorum=quorum, released=area.released())
            elif not jam.calm and judged > jam.until + RECOUNTED_S and area.is_heard():
                ends = (time for time in area.regained.values() if time < jam.until + RECOUNTED_S)
                until = area.released() or round(max([jam.until, *ends]), 3)
                yield replace(jam, issued=now, calm=judged, until=until)
        if free.sum() >= FEWEST:
            free &= ~_left_over(scene, areas, now)
        if len(founders := self._crowd(scene, free, now)) >= FEWEST:
            name = f"area-{scene.names[founders[0]]}-{int(now)}"
            since = np.quantile(scene.rows["since"][founders], 0.25, method="lower").item()
            jam = _described(scene, founders, name, since, now)
            near = free & (beyond_km(jam, scene.struck) <= MARGIN_KM)
            # They had their fix there until that moment, so no earlier loss was the jammer's.
            is_sudden = np.mean(abs(scene.rows["since"][founders] - since) <= BURST_S) > 0.5
            if not is_sudden and len(earlier := np.flatnonzero(near & scene.forerunners(jam))):
                since, founders = scene.rows["since"][earlier].min(), np.union1d(founders, earlier)
                jam = _described(scene, founders, name, float(since), now)
            area = Area(self, Event(None, jam.since), jam, scene, founders)
            yield replace(jam, quorum=area.quorum(now))
        while merged := _next_merger(areas, judged):
            yield merged

    def _crowd(self, scene: Scene, free: Array, now: float) -> Array:
        """Test a few aircraft. Each takes its turn less often as its loss grows old."""
        self._tried = {name: self._tried.get(name, -math.inf) for name in scene.names}
        waited_s = now - np.array([*self._tried.values()])
        urgency = waited_s / np.maximum(now - scene.rows["since"], 1.0)
        due = np.flatnonzero(free & (urgency > 0.1))
        for row in due[np.argsort(-urgency[due], kind="stable")[:_TRIALS]].tolist():
            self._tried[scene.names[row]] = now
            chance, crowd = scene.chance(row)
            if chance < OPENING_CHANCE and free[crowd].mean() > 0.5:
                return np.asarray(crowd[free[crowd]])
        return due[:0]


def _belong(scene: Scene, event: Event, jam: Jam, judged: float) -> Array:
    outside_km = beyond_km(jam, scene.struck)
    is_known = np.array([name in event.no_fix for name in scene.names], bool)
    is_near = outside_km <= np.where(scene.rows["lost_there"], MARGIN_KM, NEAR_KM)
    at_once = scene.rows["lost_there"] & (abs(scene.rows["since"] - jam.since) <= BURST_S)
    is_near |= at_once & (outside_km + jam.radius_km <= REACH_KM)
    is_new = scene.rows["since"] >= jam.since - BURST_S
    is_known &= outside_km <= REACH_KM
    # After a silence, only its own aircraft show that it is the same jammer.
    goes_on = jam.until >= judged - QUIET_S or is_known.any()
    return np.asarray(is_known | is_near & is_new & goes_on)


def _left_over(scene: Scene, areas: AreaEvents, now: float) -> Array:
    """Those that lost their fix to a jammer that has stopped, or too long ago to tell."""
    since, is_placed = scene.rows["since"], scene.rows["lost_there"]
    found = is_placed & (since < now - REMEMBER_ENDED_S)
    for over in (event.ended for event in areas.events.values() if event.ended):
        if (over.kind, over.ending) == ("jamming", "recovered"):
            away_km = length(scene.struck - points([(over.struck_lat, over.struck_lon)]))
            was_there = away_km <= over.struck_radius_km + MARGIN_KM
            found |= was_there & (length(scene.flown) > MARGIN_KM) & (since <= over.spoofed_until)
    return np.asarray(found)


def _renewed(scene: Scene, event: Event, jam: Jam, members: Array, now: float) -> Jam | None:
    """The event's news, if it has any and is still going on."""
    if scene.is_witnessed[members].sum() < FEWEST:
        return None
    news = _described(scene, members, jam.area_event, jam.since, now)
    aircraft = [name for name in news.aircraft if name not in event.no_fix]
    operators = [name for name in news.operators if name not in event.operators]
    if not (aircraft or operators or now >= jam.issued + _RENEW_S):
        return None
    trials = np.random.default_rng(int(now)).permutation(members)[:_TRIALS].tolist()
    if all(scene.chance(row)[0] > LASTING_CHANCE for row in trials):
        return None
    if not aircraft and news.radius_km < jam.radius_km:  # only the last few to recover are left
        news = replace(news, lat=jam.lat, lon=jam.lon, radius_km=jam.radius_km)
    return replace(news, aircraft=aircraft, operators=operators)


def _described(scene: Scene, members: Array, name: str, since: float, now: float) -> Jam:
    placed = members[scene.rows["lost_there"][members]]
    is_placed = len(placed) >= FEWEST
    lat, lon, radius_km = circle(scene.struck[placed if is_placed else members])
    return Jam(
        area_event=name,
        issued=now,
        since=round(since, 3),
        until=round(scene.rows["time"][members].max().item(), 3),
        lat=lat,
        lon=lon,
        radius_km=radius_km if is_placed else max(radius_km, NEAR_KM),
        aircraft=[scene.names[row] for row in members],
        operators=sorted(set().union(*(scene.operators[row] for row in members))),
    )


def _next_merger(areas: AreaEvents, judged: float) -> Jam | None:
    """Of two events whose circles nearly touch, the younger becomes part of the older."""
    jams = [jam for _, jam in areas.jams() if jam.until >= judged - QUIET_S]
    for place, jam in enumerate(jams):
        for older in jams[:place]:
            gap_km = beyond_km(older, points([(jam.lat, jam.lon)])) - jam.radius_km
            if gap_km <= (NEAR_KM if abs(jam.since - older.since) <= BURST_S else MARGIN_KM):
                return replace(jam, merged_into=older.area_event)
    return None


def _spoofing_within(state: Dispatcher, judged: float) -> Iterator[tuple[str, str]]:
    """Incidents that are to move to an event of jamming, and that event.

    An event of spoofing moves whole, if most of it is heard there. A lone incident moves only if
    its aircraft was jammed too, since anything else may be unrelated and must not be hidden.
    """
    for own, jam in state.areas.jams():
        for name, incident in state.open.items():
            latest, is_new = incident.latest, incident.spoofed_from >= jam.since - BURST_S
            if is_new and latest.area_event is None and latest.aircraft in own.no_fix:
                yield name, jam.area_event
        for event in state.areas.events.values():
            are_heard = min(own.last_seen, event.last_seen) >= judged - QUIET_S
            if event.open and not event.jam and are_heard:
                places = points([heard(state.open[name].latest) for name in event.open])
                moves = bool(np.median(beyond_km(jam, places)) <= MARGIN_KM)
            else:
                moves = event.merged_into == jam.area_event
            if moves:
                yield from ((name, jam.area_event) for name in event.open)


def beyond_km(jam: Jam, places: Array) -> Array:
    return length(places - points([(jam.lat, jam.lon)])) - jam.radius_km
