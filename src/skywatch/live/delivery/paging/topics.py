"""An operator's three numbered kinds of message, and what goes on now of each."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple, TypeAlias

from skywatch.cluster.registry import Filters
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.coverage import Gap, GapNotice
from skywatch.live.delivery.paging.pages import Kind
from skywatch.live.delivery.saved import Counts, SavedAlerts

Message: TypeAlias = Delivery | Notice | GapNotice
Subject: TypeAlias = Alert | AreaEvent | Gap


class Topic(NamedTuple):
    kind: Kind
    key: tuple[str, ...]  # sets its cursors and message ids apart
    last: Callable[[str], int]
    after: Callable[[str, int], Awaitable[Sequence[Message]]]
    last_of: Callable[[Counts, str], int]
    going_on: Callable[[str], Iterable[Subject]]


class Topics:
    """All that webhooks know of the dispatcher's state."""

    def __init__(self, saved: SavedAlerts, now: Callable[[], float]) -> None:
        self._state, self._now = saved.state, now
        events, gaps = saved.events, saved.gaps
        self.alerts = Topic("incident", (), saved.last_seq, saved.after, Counts.alert, self._open)
        self.events = Topic(
            "area_event", ("area events",), events.last, events.after, Counts.notice, self._events
        )
        self.gaps = Topic("gap", ("gaps",), gaps.last, gaps.after, Counts.gap, self._gaps)

    def event(self, operator: str, name: str) -> AreaEvent | None:
        """As it stands or ended, if the operator was told of it and it is still remembered."""
        found = self._state.areas.events.get(name)
        is_told = found and operator in (found.told or ())
        return self._state.areas.describe(name, self._now()) if is_told else None

    def is_stray(self, alert: Alert) -> bool:
        """Whether it may be of another attack than its event's."""
        found = self._state.areas.events.get(alert.area_event or "")
        return bool(found and alert.incident in found.news.strays)

    def _open(self, operator: str) -> list[Alert]:
        return [each.latest for each in self._state.open.values() if operator in each.operators]

    def _events(self, operator: str) -> list[AreaEvent]:
        told = (self.event(operator, name) for name in self._state.areas.events)
        return [event for event in told if event and not is_over(event)]

    def _gaps(self, operator: str) -> list[Gap]:
        return [*self._state.gaps.of(operator).values()]


def subject_of(message: Message) -> Subject:
    if isinstance(message, Delivery):
        return message.alert
    return message.event if isinstance(message, Notice) else message.gap


def id_of(subject: Subject) -> str:
    if isinstance(subject, Alert):
        return subject.incident
    return subject.gap if isinstance(subject, Gap) else subject.area_event


def is_over(subject: Subject) -> bool:
    return subject.state in ("closed", "ended")


def is_only_jamming(subject: Subject) -> bool:
    return isinstance(subject, AreaEvent) and subject.spoofed_count == 0


def matters(alert: Alert, filters: Filters) -> bool:
    """An offset that is unknown may be large."""
    offset_km = alert.largest_offset_km
    is_small = offset_km is not None and offset_km < filters.min_offset_km
    return not is_small and (filters.unconfirmed or alert.confidence == "confirmed")
