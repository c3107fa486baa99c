"""Turns one kind of an operator's messages into what one webhook is posted."""

import asyncio
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any, Final, TypeAlias

import msgspec

from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Webhook
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.coverage import Gap, GapNotice
from skywatch.live.airspace.chart import Charts
from skywatch.live.airspace.landmarks import place_in_words
from skywatch.live.delivery.paging import formats, pages
from skywatch.live.delivery.paging.pages import Kind, Page
from skywatch.live.delivery.saved import SavedAlerts

LONE_AFTER_S = 10.0
"""An incident waits this long for its page. By then an event's first notice has come."""
REMIND_S = 60.0
"""Alertmanager forgets its pages when it restarts, so it is told again of those that stand."""
_ENDS: Final = "closed", "ended"

Message: TypeAlias = Delivery | Notice | GapNotice
_Subject: TypeAlias = Alert | AreaEvent | Gap


class Bodies:
    """Nothing here is saved. After a failover a page may come twice, and none is left out."""

    def __init__(
        self,
        node: Node,
        saved: SavedAlerts,
        charts: Charts,
        operator: str,
        hook: Webhook,
        kind: Kind,
    ) -> None:
        self._node, self._saved, self._charts = node, saved, charts
        self._operator, self._hook, self._kind = operator, hook, kind
        self._standing: dict[str, Page] = {}
        self._reminded = -REMIND_S

    async def resume(self, pending: Sequence[Message]) -> None:
        """Take all that goes on as paged, unless a message about it may still be to come."""
        is_all = not pending or pending[-1].seqs[self._operator] == self._last_seq()
        if self._hook.format == "standard" or not is_all:
            return
        coming = {_id(_subject(each)) for each in pending}
        for subject in [each for each in self._going_on() if _id(each) not in coming]:
            self._standing[_id(subject)] = await asyncio.to_thread(self._page, subject)

    async def of(self, message: Message) -> str | None:
        """Returns None for one that is not to be posted."""
        subject = _subject(message)
        if self._hook.format == "standard":
            return await self._standard(message) if self._passes(subject) else None
        if subject.state in _ENDS:
            was_paged = self._standing.pop(_id(subject), None) or self._needs_page(subject)
            # An earlier dispatcher may have paged it, and Alertmanager ignores a needless end.
            if was_paged or self._hook.format == "alertmanager":
                return self._text([await asyncio.to_thread(self._page, subject)])
            return None
        if _id(subject) in self._standing:
            return None if self._needs_page(subject) else self._folded(_id(subject))
        if isinstance(subject, Alert) and self._matters(subject := self._latest(subject)):
            opened = self._saved.state.find(subject.incident)
            due = (opened.opened if opened else subject).issued + LONE_AFTER_S
            await asyncio.sleep(min(due - self._node.now(), LONE_AFTER_S))
            subject = self._latest(subject)
        if not self._needs_page(subject):
            return None
        page = self._standing[_id(subject)] = await asyncio.to_thread(self._page, subject)
        return self._text([page])

    def remind_in_s(self) -> float | None:
        if self._hook.format != "alertmanager" or not self._standing:
            return None
        return max(self._reminded + REMIND_S - self._node.now(), 0.001)

    def reminder(self) -> str | None:
        """Returns all the pages that stand, if that is due."""
        if self.remind_in_s() is None or self._node.now() < self._reminded + REMIND_S:
            return None
        self._reminded = self._node.now()
        return self._text([*self._standing.values()])

    def _folded(self, incident: str) -> str | None:
        """It was paged alone, and has since joined an event. Slack need not hear of that."""
        page = self._standing.pop(incident)._replace(until=self._node.now(), ending=pages.FOLDED)
        return self._text([page]) if self._hook.format == "alertmanager" else None

    def _last_seq(self) -> int:
        saved = self._saved
        last = {"incident": saved.last_seq, "area_event": saved.events.last, "gap": saved.gaps.last}
        return last[self._kind](self._operator)

    def _going_on(self) -> Sequence[_Subject]:
        state, operator = self._saved.state, self._operator
        if self._kind == "gap":
            return [*state.gaps.of(operator).values()]
        if self._kind == "area_event":
            told = (name for name in state.areas.events if self._was_told(name))
            return [
                state.areas.describe(n, self._node.now()) for n in told if state.areas.going_on(n)
            ]
        own = (each.latest for each in state.open.values() if operator in each.operators)
        return [alert for alert in own if self._needs_page(alert)]

    def _latest(self, alert: Alert) -> Alert:
        incident = self._saved.state.open.get(alert.incident)
        return incident.latest if incident else alert

    def _was_told(self, event: str | None) -> bool:
        found = self._saved.state.areas.events.get(event or "")
        return bool(found and self._operator in (found.told or ()))

    def _needs_page(self, subject: _Subject) -> bool:
        """An event's page stands for its incidents, but not for one that may be another attack."""
        if not isinstance(subject, Alert):
            return True
        known = self._saved.state.find(subject.incident)
        event = (known.latest if known else subject).area_event
        is_covered = (
            self._hook.area_events
            and self._was_told(event)
            and subject.incident not in self._saved.state.areas.events[event or ""].news.strays
        )
        return self._matters(subject) and not is_covered

    def _passes(self, subject: _Subject) -> bool:
        if not isinstance(subject, Alert):
            return True
        return self._matters(subject) and (self._hook.filters.updates or subject.state != "updated")

    def _matters(self, alert: Alert) -> bool:
        """An offset that is unknown may be large."""
        filters, offset_km = self._hook.filters, alert.largest_offset_km
        is_small = offset_km is not None and offset_km < filters.min_offset_km
        return not is_small and (filters.unconfirmed or alert.confidence == "confirmed")

    async def _standard(self, message: Message) -> str:
        subject, data = _subject(message), message.for_operator(self._operator)
        if not isinstance(subject, Alert):
            data |= await asyncio.to_thread(self._names, subject)
        time = datetime.fromtimestamp(subject.issued, UTC)
        body = {"type": f"{self._kind}.{subject.state}", "timestamp": time, "data": data}
        return msgspec.json.encode(body).decode()

    def _names(self, subject: AreaEvent | Gap) -> dict[str, Any]:
        chart = self._charts.current()
        if isinstance(subject, Gap):
            return chart.gap_names(self._operator, subject)
        return chart.event_names(self._operator, subject)

    def _page(self, subject: _Subject) -> Page:
        if isinstance(subject, Alert):
            return pages.of_incident(subject, place_in_words(subject.heard_lat, subject.heard_lon))
        if isinstance(subject, Gap):
            return pages.of_gap(subject, self._names(subject))
        return pages.of_event(subject, self._names(subject))

    def _text(self, told: list[Page]) -> str:
        scheme = "https" if self._node.config.tls else "http"
        layout = self._node.newest_layout
        gateways = [each for each in layout.with_role(Role.GATEWAY) if each.ports]
        own = [each for each in gateways if each.machine == self._node.machine]  # which is alive
        console = f"{scheme}://{layout.address((own or gateways)[0], 'api')}" if gateways else ""
        if self._hook.format == "slack":
            return msgspec.json.encode(formats.for_slack(told[0], console)).decode()
        alerts = formats.for_alertmanager(told, self._operator, console, self._node.now())
        return msgspec.json.encode(alerts).decode()


def _subject(message: Message) -> _Subject:
    if isinstance(message, Delivery):
        return message.alert
    return message.event if isinstance(message, Notice) else message.gap


def _id(subject: _Subject) -> str:
    if isinstance(subject, Alert):
        return subject.incident
    return subject.gap if isinstance(subject, Gap) else subject.area_event
