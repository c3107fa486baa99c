"""Area events as editions 1 and 2 save them: by their alerts, and by news of their jamming.

Until edition 3 is in force, either release's dispatcher may follow the other's, and either's
gateways read both. So each step then says all that it has to say in both ways.
"""

from collections.abc import Iterable
from typing import Any, TypeAlias

import msgspec
from msgspec.structs import replace

from skywatch.formats.alerts import Alert, AreaEvent, Delivery, EventNews, Extent, Jam
from skywatch.formats.reports import Account
from skywatch.formats.steps import Step
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.stories import Story, summarise
from skywatch.migrations.spells import spells_in


class _Event(msgspec.Struct):
    founder: Alert | None  # the first alert that named it
    spoofed_from: float
    incident_count: int = 0
    aircraft: set[str] = set()  # the spoofed ones
    open: dict[str, float] = {}  # when each of its open incidents was last suspect
    operators: set[str] = set()
    told: list[str] | None = None
    ended: AreaEvent | None = None
    jam: Jam | None = None
    jammed_at: float = 0.0
    no_fix: set[str] = set()
    spoofed_until: float = 0.0


class _Events(msgspec.Struct):
    events: dict[str, _Event] = {}
    seqs: dict[str, int] = {}
    floor: int = 0


class _State(msgspec.Struct):
    areas: _Events = msgspec.field(default_factory=_Events)


EarlierStep: TypeAlias = Step[_State]


def adopt_checkpoint(state: Dispatcher, step: EarlierStep) -> None:
    """Give an earlier release's state its area events, and its incidents their spells."""
    areas, earlier = state.areas, step.state.areas
    areas.seqs, areas.floor = earlier.seqs, earlier.floor
    for name, event in earlier.events.items():
        stories = _members(state, name) or [Story(at, at) for at in filter(None, [event.founder])]
        if event.ended:
            areas.take(_news(event.ended))
        else:
            _update(state, name, stories, event.jam, event.aircraft, event.no_fix, event.operators)
            own = areas.events[name]
            until = max(own.summary.spoofed_until, event.spoofed_until)
            times = {"spoofed_from": event.spoofed_from, "spoofed_until": until}
            renewed = event.founder.issued if event.founder and event.jam else None
            summary = replace(own.summary, incident_count=event.incident_count, renewed=renewed)
            own.news = replace(own.news, summary=replace(summary, **times))
        areas.events[name].told, areas.events[name].ended = event.told, event.ended
    told = [
        Delivery(alert, dict.fromkeys(each.operators, 0))
        for each in state.incidents()
        for alert in (each.opened, each.latest)
    ]
    state.save(spells_in(replace(step, deliveries=told)))


def adopt_step(state: Dispatcher, step: Step[Any]) -> None:
    """Bring the area events up to date with a step whose alerts have been applied."""
    for jam in step.jams:
        _update(state, jam.area_event, [], jam, (), jam.aircraft, jam.operators)
    named: dict[str, list[Delivery]] = {}
    for delivery in step.deliveries:
        if delivery.alert.area_event:
            named.setdefault(delivery.alert.area_event, []).append(delivery)
    for name, deliveries in named.items():
        alerts = [each.alert for each in deliveries]
        stories = _members(state, name) or [Story(each, each) for each in alerts]
        operators = (operator for each in deliveries for operator in each.seqs)
        _update(state, name, stories, None, (each.aircraft for each in alerts), (), operators)
    for merged in (each.event for each in step.notices if each.event.merged_into):
        event, heir = state.areas.events[merged.area_event], merged.merged_into or ""
        spoofed, no_fix = (event.aircraft.get(effect, ()) for effect in ("spoofed", "no_fix"))
        if heir in state.areas.events:
            _update(state, heir, [], None, spoofed, no_fix, event.news.operators)


def for_edition_2(step: Step[Dispatcher | None]) -> Step[Any]:
    """The step, with what the last release needs to follow it."""
    jams = [_jam(each) for each in step.events if _is_jam(each.summary)]
    accounts = [
        Account(each.area_event, [each.flight()])
        for each in step.spells or ()
        if each.area_event and each.effect != "degraded"
    ]
    whole: Step[Any] = replace(step, jams=jams, accounts=[*step.accounts, *accounts])
    if not (state := step.state):
        return whole
    events = {name: _event(state, name) for name in state.areas.events}
    fields = {each.encode_name: getattr(state, each.name) for each in msgspec.structs.fields(state)}
    return replace(whole, state=fields | {"areas": _Events(events, state.areas.seqs, state.floor)})


def _update(
    state: Dispatcher,
    name: str,
    stories: list[Story],
    jam: Jam | None,
    spoofed: Iterable[str],
    no_fix: Iterable[str],
    operators: Iterable[str],
) -> None:
    known = state.areas.events.get(name)
    if known and known.ended:
        return
    news = known.news if known else None
    if stories:
        news = _with_incidents(
            news, summarise(name, stories, max(s.latest.issued for s in stories))
        )
    if jam:
        news = _with_jam(news, jam)
    assert news
    gained = {"spoofed": [*spoofed, *(s.opened.aircraft for s in stories)], "no_fix": [*no_fix]}
    state.areas.take(replace(news, operators=news.operators.union(operators), gained=gained))
    event = state.areas.events[name]
    own, summary = event.aircraft, event.summary
    summary = replace(
        summary,
        aircraft_count=len(own["spoofed"] | own["no_fix"]),
        spoofed_count=len(own["spoofed"]),
        no_fix_count=len(own["no_fix"]),
        incident_count=max(summary.incident_count, len(own["spoofed"])),
    )
    event.news = replace(event.news, summary=summary, marked_at=_news(summary).marked_at)


def _with_incidents(news: EventNews | None, told: AreaEvent) -> EventNews:
    if not news:
        return _news(told)
    known = news.summary
    kept = ["kind", "renewed", "renewal", "merged_into", "degraded_count"]
    kept += ["struck_lat", "struck_lon", "struck_radius_km"] * (known.kind == "jamming")
    summary = replace(
        told,
        spoofed_from=min(known.spoofed_from, told.spoofed_from),
        spoofed_until=max(known.spoofed_until, told.spoofed_until),
        incident_count=max(known.incident_count, told.incident_count),
        **{name: getattr(known, name) for name in kept},
    )
    if known.kind == "jamming" and not known.incident_count:
        summary = replace(summary, renewed=told.issued, renewal="spoofs")
    return replace(news, summary=summary)


def _with_jam(news: EventNews | None, jam: Jam) -> EventNews:
    told: dict[str, Any] = {
        "kind": "jamming",
        "issued": jam.issued,
        "spoofed_from": min(jam.since, news.summary.spoofed_from) if news else jam.since,
        "spoofed_until": jam.until,
        "struck_lat": jam.lat,
        "struck_lon": jam.lon,
        "struck_radius_km": jam.radius_km,
        "merged_into": jam.merged_into,
    }
    blank = AreaEvent(area_event=jam.area_event, state="opened", incident_count=0, **told)
    news = replace(news, summary=replace(news.summary, **told)) if news else _news(blank)
    unharmed = float(news.summary.aircraft_count or 0) if jam.calm else 0.0
    return replace(news, calm=jam.calm, unharmed=unharmed)


def _news(summary: AreaEvent) -> EventNews:
    area = summary.struck_lat, summary.struck_lon, summary.struck_radius_km
    extent = Extent(summary.issued, summary.aircraft_count or 0, *area)
    return EventNews(summary=summary, marked_at=extent)


def _members(state: Dispatcher, name: str) -> list[Story]:
    return [each for each in state.incidents() if each.latest.area_event == name]


def _is_jam(summary: AreaEvent) -> bool:
    """One that merges at once may be named by no alert, and yet it has a notice."""
    return summary.kind == "jamming" or bool(summary.merged_into)


def _jam(news: EventNews) -> Jam:
    summary = news.summary
    return Jam(
        area_event=summary.area_event,
        issued=summary.issued,
        since=summary.spoofed_from,
        until=summary.spoofed_until,
        lat=summary.struck_lat,
        lon=summary.struck_lon,
        radius_km=summary.struck_radius_km,
        aircraft=news.gained.get("no_fix", []),
        operators=sorted(news.operators),
        merged_into=summary.merged_into,
        quorum=news.marked_at.aircraft / 2,
        calm=news.calm,
    )


def _event(state: Dispatcher, name: str) -> _Event:
    event, stories = state.areas.events[name], _members(state, name)
    summary = event.summary
    is_jam = _is_jam(summary) or not stories  # an event needs one or the other
    return _Event(
        founder=stories[0].opened if stories else None,
        spoofed_from=summary.spoofed_from,
        incident_count=summary.incident_count,
        aircraft=event.aircraft.get("spoofed", set()),
        open={
            each.opened.incident: each.latest.last_suspect
            for each in stories
            if each.latest.state != "closed" and not event.ended
        },
        operators={*event.news.operators},
        told=event.told,
        ended=event.ended,
        jam=_jam(event.news) if is_jam and not event.ended else None,
        jammed_at=summary.issued,
        no_fix=event.aircraft.get("no_fix", set()),
        spoofed_until=summary.spoofed_until,
    )
