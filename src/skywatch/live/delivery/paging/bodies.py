"""The text that is posted: a message as it is, or pages."""

from datetime import UTC, datetime
from typing import Any

import msgspec

from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import WebhookFormat
from skywatch.formats.alerts import Alert, AreaEvent
from skywatch.formats.coverage import Gap
from skywatch.live.airspace.chart import Charts
from skywatch.live.airspace.landmarks import place_in_words
from skywatch.live.delivery.paging import formats, pages
from skywatch.live.delivery.paging.pages import Kind, Page
from skywatch.live.delivery.paging.topics import Message, Subject, subject_of


class Bodies:
    """Naming airspace is slow, so pages and notices are worded in a thread."""

    def __init__(self, node: Node, charts: Charts, operator: str) -> None:
        self._node, self._charts, self._operator = node, charts, operator

    def of_message(self, kind: Kind, message: Message) -> str:
        subject, data = subject_of(message), message.for_operator(self._operator)
        if not isinstance(subject, Alert):
            data |= self._names(subject)
        time = datetime.fromtimestamp(subject.issued, UTC)
        body = {"type": f"{kind}.{subject.state}", "timestamp": time, "data": data}
        return msgspec.json.encode(body).decode()

    def page(self, subject: Subject) -> Page:
        if isinstance(subject, Alert):
            return pages.of_incident(subject, place_in_words(subject.heard_lat, subject.heard_lon))
        if isinstance(subject, Gap):
            return pages.of_gap(subject, self._names(subject))
        return pages.of_event(subject, self._names(subject))

    def of_pages(self, form: WebhookFormat, told: list[Page]) -> str:
        scheme = "https" if self._node.config.tls else "http"
        layout = self._node.newest_layout
        gateways = [each for each in layout.with_role(Role.GATEWAY) if each.ports]
        own = [each for each in gateways if each.machine == self._node.machine]  # which is alive
        console = f"{scheme}://{layout.address((own or gateways)[0], 'api')}" if gateways else ""
        if form == "slack":
            return msgspec.json.encode(formats.for_slack(told[0], console)).decode()
        alerts = formats.for_alertmanager(told, self._operator, console, self._node.now())
        return msgspec.json.encode(alerts).decode()

    def _names(self, subject: AreaEvent | Gap) -> dict[str, Any]:
        chart = self._charts.current()
        if isinstance(subject, Gap):
            return chart.gap_names(self._operator, subject)
        return chart.event_names(self._operator, subject)
