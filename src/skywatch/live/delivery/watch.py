"""Opens area events, gives them their spells, keeps them up to date, and ends them."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.formats.alerts import AreaEvent, EventNews, Extent, Notice
from skywatch.formats.spells import Spell
from skywatch.live.delivery import grouping
from skywatch.live.delivery.area_events import Event
from skywatch.live.delivery.crossings import Crossings
from skywatch.live.delivery.crowds import BURST_S
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.grouping import PARTING, RIPE_S, SAME_STROKE_S, Source
from skywatch.live.delivery.outlooks import Outlooks
from skywatch.live.delivery.reach import Reach
from skywatch.live.delivery.renewals import Renewal, renewal_by, renewal_of
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import WIDEST_KM, Fit, Region
from skywatch.live.delivery.spells import Followed
from skywatch.live.delivery.stories import Story, falsehood, length
from skywatch.live.delivery.strays import find_strays
from skywatch.migrations.footprints import Footprints

_RETELL_S = 5.0  # an event that goes on unchanged is saved this often
_GLANCED = 32  # of an event's members, to judge a newcomer by
_SEEDS, _REVIEWED = 12, 3  # the most spells that are tried for a crowd in a look; and events
_REFIT_S, _REVIEW_S = 5.0, 10.0  # between two fits of an event's reach; and two tries at parting it
_LONE_S = 60.0  # a lost fix that has joined no event by then is its aircraft's own, but in a crowd


class Watch:
    """It changes the state's events and the spells, and keeps what must be saved of that."""

    def __init__(self, state: Dispatcher) -> None:
        self._areas, self._story = state.areas, state.find
        self._recovered = {key for key, each in state.spells.items() if each.ending == "recovered"}
        self.news: list[EventNews] = []
        self.notices: list[Notice] = []
        self.joined: list[Spell] = []  # whose event has changed
        self.strayed: list[str] = []  # incidents that have been sent elsewhere than their event's
        self.outlooks, self.footprints = Outlooks(), Footprints()
        self._scene: Scene | None = None  # the last that was grouped
        self._crossings: dict[str, Crossings] = {}
        self._reaches: dict[str, tuple[float, Reach]] = {}  # and when each was fitted
        self._reviewed: dict[str, float] = {}
        self._tried: dict[str, float] = {}  # when each spell that is in no event was last tested

    def group(self, scene: Scene, now: float) -> None:
        """Crowds come first, or a known event would take a new one's spells singly."""
        self._scene = scene
        promised = defaultdict[str | None, list[int]](list)
        for row in np.flatnonzero(scene.is_free).tolist():
            promised[scene.followed[row].promised].append(row)
        for source in self._sources(scene):
            if source.name in promised:
                self._join(scene, source, np.array(promised[source.name]), now)
        for seed in self._due(scene, now)[:_SEEDS].tolist():
            self._try_crowd(scene, seed, now)
        self._join_singly(scene, now)

    def promise(self, alone: list[Followed], now: float) -> None:
        """Find the events of these spoofed spells, if they are plain, without a whole scene."""
        if not (last := self._scene):
            return
        for source in self._sources(last):
            if len(members := source.members[-_GLANCED:]):
                scene = last.narrowed(members, alone)
                rows, reach = np.arange(len(scene.spells)), self._reach(last, source, now)
                glanced = source._replace(members=rows[: len(members)])
                rows, _ = _lone(scene, glanced, reach, rows[len(members) :], now)
                for each in (scene.followed[row] for row in rows.tolist()):
                    each.promised = each.promised or source.name

    def review(self, scene: Scene, now: float, judged: float) -> None:
        """Every shard has judged what was sent by `judged`."""
        self._regroup(scene, now)
        is_held = self._held(scene)
        for source in self._sources(scene):
            self._read(scene, self._with_strays(scene, source, now), is_held, now)
            name = source.name
            if (event := self._areas.events[name]).is_over(judged, self._is_cleared(scene, source)):
                self._end(name, now)
            elif event.is_due(now):
                self.notices += self._areas.announce(name, now)

    def end_all(self, scene: Scene, now: float) -> None:
        is_held = self._held(scene)
        for source in self._sources(scene):
            self._read(scene, source, is_held, now, is_last=True)
            self._end(source.name, now)

    def place_source(self, name: str, fit: Fit) -> None:
        if event := self._areas.going_on(name):
            self.outlooks.fits[name] = fit
            self._tell(event.news, _located(fit.region if fit.is_borne_out else None))

    def _end(self, name: str, now: float) -> None:
        self._forget(name)
        self.notices += self._areas.end(name, now)

    def _forget(self, name: str) -> None:
        for each in self._crossings, self._reaches, self._reviewed:
            each.pop(name, None)
        self.outlooks.forget(name)
        self.footprints.forget(name)

    def _sources(self, scene: Scene) -> list[Source]:
        events = self._areas.events.items()
        return [Source(each.news, scene.members(name)) for name, each in events if not each.ended]

    def _held(self, scene: Scene) -> Array:
        """Masks the present victims of the sources that are plainly on."""
        is_held = np.zeros(len(scene.spells), bool)
        for source in self._sources(scene):
            is_held[source.members] = source.is_on(scene)
        return np.asarray(is_held & scene.goes_on)

    def _label(self, scene: Scene, rows: Array, name: str) -> None:
        scene.label(rows, name)
        self.joined += (scene.spells[row] for row in rows.tolist())

    def _due(self, scene: Scene, now: float) -> Array:
        """Spells in no event, most urgent first. Each has its turn less often as it grows old."""
        is_ripe = scene.is_spoofed | (now >= scene.learned + RIPE_S) & scene.is_counted
        is_short = now < scene.learned + SAME_STROKE_S  # and over before it was ripe, or known
        is_short &= ~scene.is_spoofed | (scene.learned > scene.since)
        rows = np.flatnonzero(scene.is_free & is_ripe & (scene.is_open | is_short))
        keys = [scene.spells[row].key for row in rows.tolist()]
        self._tried = {key: self._tried.get(key, 0.0) for key in keys}
        waited_s = now - np.array([*self._tried.values()])
        urgency = waited_s / np.maximum(now - scene.learned[rows], 1.0)
        order = np.argsort(-urgency, kind="stable")
        return np.asarray(rows[order[urgency[order] > 0.1]])

    def _try_crowd(self, scene: Scene, seed: int, now: float) -> None:
        self._tried[scene.spells[seed].key] = now
        if not len(crowd := grouping.find_crowd(scene, seed, scene.is_free)):
            return
        area, events = grouping.area_of(scene, crowd), self._areas.events
        sources = [e for e in self._sources(scene) if area.apart_km(e.area) <= 2 * WIDEST_KM]
        # It may be only the first few of a stroke. But alerts should name a known event at once.
        is_early = bool(sources) and now < np.median(scene.since[crowd]) + RIPE_S - 1
        if is_early and not scene.is_spoofed[crowd].all():
            return
        if (scene.learned[crowd] > scene.since[crowd]).mean() > 0.5:  # a backlog has brought it
            ended = (e for e in events.values() if e.ended and not e.summary.merged_into)
            sources += [Source(each.news, crowd[:0]) for each in ended]
        if (source := grouping.source_of(scene, crowd, sources)) and events[source.name].ended:
            self._label(scene, crowd, source.name)
        elif source:
            self._join(scene, source, grouping.timely(scene, crowd, source), now)
        elif not is_early:
            self._join(scene, self._found(scene, crowd, seed, now), crowd, now)

    def _reach(self, scene: Scene, source: Source, now: float) -> Reach:
        if now >= self._reaches.get(source.name, (0.0,))[0] + _REFIT_S:
            self._reaches[source.name] = now, Reach(scene, source.members)
        return self._reaches[source.name][1]

    def _join_singly(self, scene: Scene, now: float) -> None:
        """Each lone spell goes to the likeliest of the sources that explain it."""
        is_new = (now <= scene.learned + _LONE_S) | scene.is_spoofed & scene.is_open
        free, sources = np.flatnonzero(scene.is_free & is_new), self._sources(scene)
        best, chosen = np.zeros(len(scene.spells)), np.full(len(scene.spells), -1)
        for number, source in enumerate(sources):
            rows = free[length(scene.met[free] - source.area.middle) <= 2 * WIDEST_KM]
            if len(rows) and len(source.members):
                rows, odds = _lone(scene, source, self._reach(scene, source, now), rows, now)
                chosen[rows[odds > best[rows]]] = number
                best[rows] = np.maximum(best[rows], odds)
        for number in np.unique(chosen[chosen >= 0]).tolist():
            self._join(scene, sources[number], np.flatnonzero(chosen == number), now)

    def _found(self, scene: Scene, crowd: Array, seed: int, now: float) -> Source:
        """Returns a new event, which has no members yet."""
        area, since = grouping.area_of(scene, crowd), float(scene.since[crowd].min())
        summary = AreaEvent(
            area_event=f"area-{scene.spells[seed].aircraft}-{int(now)}",
            state="opened",
            issued=now,
            spoofed_from=since,
            spoofed_until=since,
            incident_count=0,
            struck_lat=area.lat,
            struck_lon=area.lon,
            struck_radius_km=area.radius_km,
        )
        self._areas.take(news := EventNews(summary=summary, marked_at=Extent(now, 0, *area)))
        self.news.append(news)
        return Source(news, crowd[:0])

    def _join(
        self, scene: Scene, source: Source, rows: Array, now: float, heir_of: str | None = None
    ) -> None:
        news, summary = source.news, source.news.summary
        renewal = renewal_by(scene, source, rows) if len(rows) and not heir_of else None
        incidents = _incidents(scene, rows) - _incidents(scene, source.members)
        gained = _aircraft(scene, rows)
        self._label(scene, rows, summary.area_event)
        if len(rows) > len(source.members) / 4:
            for each in self._reaches, self._reviewed:
                each.pop(source.name, None)
        changes: dict[str, Any] = {
            "issued": now,
            "spoofed_from": float(scene.since[rows].min(initial=summary.spoofed_from)),
            "spoofed_until": float(scene.since[rows].max(initial=summary.spoofed_until)),
            "incident_count": summary.incident_count + len(incidents),
        }
        if len(belated := rows[scene.learned[rows] > scene.since[rows]]):
            until = float(np.median(scene.last_seen[belated]))
            changes["spoofed_until"] = max(changes["spoofed_until"], until)
        if heir_of:
            other = self._areas.events[heir_of]
            gained, told = other.aircraft, other.summary
            changes["spoofed_from"] = min(summary.spoofed_from, told.spoofed_from)
            changes["incident_count"] = summary.incident_count + told.incident_count
            operators, strays = other.news.operators, other.news.strays
            news = replace(news, operators=news.operators | operators, strays=news.strays | strays)
            renewal = "grew" if other.told else None  # its mark was not made for the other
        members = np.union1d(source.members, rows)
        if len(members):
            changes |= _placed(grouping.area_of(scene, members))
        news = self._tell(replace(news, unharmed=0.0) if renewal else news, changes, gained)
        affected = len(scene.one_each(members[scene.goes_on[members]]))
        extent = Extent(now, affected, *Source(news, members).area)
        if scene.since[rows].min(initial=now) <= news.marked_at.time + SAME_STROKE_S:
            news = replace(news, marked_at=replace(extent, time=news.marked_at.time))
        if renewal := renewal or renewal_of(news.marked_at, extent):
            news = replace(news, marked_at=extent)
        self._tell(news, self._renewed(summary.area_event, renewal, now))

    def _renewed(self, name: str, renewal: Renewal | None, now: float) -> dict[str, Any]:
        is_told = self._areas.events[name].told is not None
        return {"renewed": now, "renewal": renewal} if renewal and is_told else {}

    def _regroup(self, scene: Scene, now: float) -> None:
        """Parts or merges the events that have waited longest."""
        sources = [each for each in self._sources(scene) if each.shows_its_reach(scene)]
        sources = [e for e in sources if not e.name.endswith(f"-{int(now)}")]  # or IDs could clash
        due = [e for e in sources if now >= self._reviewed.get(e.name, 0.0) + _REVIEW_S]
        due = sorted(due, key=lambda each: self._reviewed.get(each.name, 0.0))[:_REVIEWED]
        changed = set[str]()
        for source in due:
            self._reviewed[source.name] = now
            first = source.members[scene.since[source.members].argmin()]
            if len(rows := grouping.parted(scene, source.members, PARTING, first)):
                self._part(scene, source, rows, now)
                changed.add(source.name)
        # One that has been announced keeps its ID, and otherwise the older.
        sources.sort(key=lambda each: self._areas.events[each.name].told is None)
        ranks = {each.name: rank for rank, each in enumerate(sources)}
        for heir, source in ((heir, e) for e in due for heir in sources[: ranks[e.name]]):
            if not changed & {heir.name, source.name} and grouping.are_one(scene, heir, source):
                self._join(scene, heir, source.members, now, heir_of=source.name)
                self._tell(source.news, {"merged_into": heir.name})
                self._end(source.name, now)
                self.outlooks.forget(heir.name)
                changed |= {heir.name, source.name}

    def _part(self, scene: Scene, source: Source, rows: Array, now: float) -> None:
        """These get an event of their own. All that was worked out from both parts is dropped."""
        rest, summary = np.setdiff1d(source.members, rows), source.news.summary
        self._join(scene, self._found(scene, rows, rows[0], now), rows, now)
        going, staying = (_aircraft(scene, each) for each in (rows, rest))
        lost = {each: own - staying.get(each, set()) for each, own in going.items()}
        incidents = _incidents(scene, rows) - _incidents(scene, rest)
        area = grouping.area_of(scene, rest)
        changes = _placed(area) | _located(None)
        changes |= {"issued": now, "incident_count": summary.incident_count - len(incidents)}
        affected = len(scene.one_each(rest[scene.goes_on[rest]]))
        extent = Extent(source.news.marked_at.time, affected, *area)
        news = replace(source.news, marked_at=extent, strays=source.news.strays - incidents)
        self._tell(replace(news, unharmed=0.0, calm=None), changes, lost=lost)
        self._forget(source.name)

    def _with_strays(self, scene: Scene, source: Source, now: float) -> Source:
        """If most of its victims stray at once, the source has changed its manner or its offset."""
        news, followed = source.news, [scene.followed[row] for row in source.members.tolist()]
        members = [(each.spell, each.claims) for each in followed if each.claims]
        for spell, claims in members:
            claims.is_stray = spell.incident in news.strays
        found = find_strays([each for _, each in members], news.marked_at.time + BURST_S, now)
        if not found:
            return source
        doubted = [each for _, each in members if each.doubted and each.is_undecided(now)]
        going_on = sum(not spell.ending for spell, _ in members)
        if len(found) + len(doubted) > max(going_on / 2, grouping.FEWEST):
            changed = [each for _, each in members if each.doubted]
            is_grown = 2 * sum(each.went_further for each in changed) > len(changed)
            for claims in changed:
                claims.doubted, claims.is_stray = None, False
            news = replace(news, marked_at=replace(news.marked_at, time=now))
            renewed = self._renewed(source.name, None if is_grown else "spoofs", now)
            return source._replace(news=self._tell(news, renewed))
        strays = {members[row][0].incident or "": members[row][1] for row in found}
        self.strayed += [name for name, claims in strays.items() if claims.has_leapt]
        kept = frozenset(filter(self._story, news.strays.union(strays)))
        return source._replace(news=self._tell(replace(news, strays=kept), {}))

    def _read(
        self, scene: Scene, source: Source, is_held: Array, now: float, is_last: bool = False
    ) -> None:
        """Bring an event up to date. If only its time has moved on, that is saved seldom."""
        news, summary, members = source.news, source.news.summary, source.members
        if (name := summary.area_event) not in self._crossings:
            self._crossings[name] = Crossings(self._recovered)
        (is_others := is_held.copy())[members] = False
        reading = self._crossings[name].read(scene, source, np.flatnonzero(is_others))
        until = summary.spoofed_until
        spells = [scene.spells[row] for row in members.tolist()]
        self.outlooks.take(scene, source)
        if edition.in_force < 3:
            self.footprints.take(scene, name, reading.affected)
        if reading.seen:
            until = max(until, reading.seen)
        elif reading.released and (not news.calm or abs(reading.released - until) <= BURST_S):
            until = reading.released
        fresh = replace(
            news,
            operators=news.operators.union(*(each.operators for each in spells)),
            share=reading.share,
            unharmed=reading.unharmed,
            calm=(news.calm or scene.judged) if reading.is_calm else None,
        )
        is_same = replace(fresh, share=news.share) == news
        is_recent = summary.issued < now < summary.issued + _RETELL_S
        if is_same and is_recent and not is_last:
            return
        changes: dict[str, Any] = {"spoofed_until": until}
        if stories := self._stories(spells):
            changes |= falsehood(stories)
        if len(reading.affected) >= grouping.FEWEST:  # some may have been placed since they joined
            changes |= _placed(grouping.area_of(scene, members))
        if not is_same or replace(summary, **changes) != summary:
            self._tell(fresh, changes | {"issued": now})

    def _stories(self, spells: Iterable[Spell]) -> list[Story]:
        names = dict.fromkeys(each.incident for each in spells if each.incident)
        return [*filter(None, map(self._story, names))]

    def _is_cleared(self, scene: Scene, source: Source) -> bool:
        """Whether it only spoofed, and all its incidents have closed, which took 30 s each."""
        summary = source.news.summary
        stories = self._stories(scene.spells[row] for row in source.members.tolist())
        is_spoofing = not (summary.no_fix_count or summary.degraded_count)
        return is_spoofing and all(each.latest.state == "closed" for each in stories)

    def _tell(
        self,
        news: EventNews,
        changes: dict[str, Any],
        gained: Mapping[str, set[str]] = {},
        lost: Mapping[str, set[str]] = {},
    ) -> EventNews:
        """Returns the event's news, with these changes to its summary, and to its aircraft."""
        event = self._areas.events[news.summary.area_event]
        new = {each: sorted(own - event.aircraft.get(each, set())) for each, own in gained.items()}
        gone = {each: sorted(own & event.aircraft.get(each, set())) for each, own in lost.items()}
        if gained or lost:
            changes = changes | _counts(event, new, gone)
        news = replace(news, summary=replace(news.summary, **changes), gained=new, lost=gone)
        if news != event.news:
            self._areas.take(news)
            self.news.append(news)
        return event.news


def _lone(
    scene: Scene, source: Source, reach: Reach, rows: Array, now: float
) -> tuple[Array, Array]:
    """Returns those that it explains, and their odds.

    Each waits for neighbours who may show another source, unless its alert should name the event.
    """
    was_on = bool(source.news.calm) & (scene.since[rows] <= source.news.summary.spoofed_until)
    on = np.maximum(was_on, source.chance_on(scene))
    odds = grouping.explained(scene, source.members, reach, rows, source.since, on)
    is_ripe = (now >= scene.since[rows] + RIPE_S + 2) | (
        scene.since[rows] <= source.since + BURST_S
    )
    is_plain = scene.is_spoofed[rows] & source.was_seen(scene, scene.since[rows]) & (odds > 5)
    is_own = (odds > 1) & (is_ripe | is_plain)
    return rows[is_own], odds[is_own]


def _aircraft(scene: Scene, rows: Array) -> dict[str, set[str]]:
    """By effect."""
    found: dict[str, set[str]] = {}
    for spell in (scene.spells[row] for row in rows.tolist()):
        found.setdefault(spell.effect, set()).add(spell.aircraft)
    return found


def _incidents(scene: Scene, rows: Array) -> set[str]:
    return {name for row in rows.tolist() if (name := scene.spells[row].incident)}


def _placed(area: grouping.Area) -> dict[str, float]:
    return {f"struck_{name}": value for name, value in area._asdict().items()}


def _located(region: Region | None) -> dict[str, float | None]:
    return {f"source_{name}": getattr(region, name, None) for name in Region._fields}


def _counts(
    event: Event, new: Mapping[str, list[str]], gone: Mapping[str, list[str]]
) -> dict[str, Any]:
    """An event of many days has had many aircraft, so only those that come or go are looked at."""
    known, effects = event.aircraft, ("spoofed", "no_fix", "degraded")
    spoofed, no_fix, degraded = (
        len(known.get(e, ())) + len(new.get(e, ())) - len(gone.get(e, ())) for e in effects
    )
    strangers, leavers = set[str]().union(*new.values()), set[str]().union(*gone.values())
    for effect, own in known.items():
        strangers -= strangers & own
        leavers -= (leavers & own).difference(gone.get(effect, ()))
    return {
        "aircraft_count": (event.summary.aircraft_count or 0) + len(strangers) - len(leavers),
        "spoofed_count": spoofed,
        "no_fix_count": no_fix,
        "degraded_count": degraded,
        "kind": "jamming" if no_fix or not spoofed else "spoofing",
    }
