"""Alerts, area events and gaps posted to operators' endpoints, as Standard Webhooks specifies.

Each endpoint has a task and a cursor for each of the three, so a dead one holds up no other.
A message is posted until it is accepted, and only then the next. It can arrive twice, under one
`webhook-id`. Alertmanager and Slack are posted the pages that those messages amount to.
"""

import asyncio
import contextlib
import hashlib
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from typing import NamedTuple

import aiohttp
import msgspec
import standardwebhooks
from prometheus_client import Gauge

from skywatch.cluster import edits
from skywatch.cluster.lease import Lease
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Webhook
from skywatch.live.airspace.chart import Charts
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.paging.bodies import Bodies, Message
from skywatch.live.delivery.paging.pages import Kind
from skywatch.live.delivery.posting import Endpoint
from skywatch.live.delivery.saved import Counts, SavedAlerts

FIRST_RETRY_S, LAST_RETRY_S = 0.5, 60.0
LONGEST_RETRY_AFTER_S = 3600.0
FAILING_S = 2.0
SAVE_CURSOR_S = 0.5
"""A successor posts again what was accepted in this long."""
_REGISTRY_POLL_S = 0.25

_FAILING = Gauge(
    "skywatch_webhooks_failing",
    f"Endpoints that are gone, or have not accepted a message in {FAILING_S:g} s of trying",
    ["operator"],
)


class _Topic(NamedTuple):
    """A numbered sequence that each operator has."""

    kind: Kind
    key: tuple[str, ...]  # sets its cursors and message ids apart
    last: Callable[[str], int]
    after: Callable[[str, int], Awaitable[Sequence[Message]]]
    last_of: Callable[[Counts, str], int]


class _Sender(NamedTuple):
    operator: str
    hook: Webhook
    topic: _Topic
    since: int | None  # a step of the alert log


class _Failure(NamedTuple):
    why: str
    gone: bool = False
    retry_after_s: float = 0.0


class _Gone(Exception):
    """The endpoint answered 410."""


class Webhooks:
    def __init__(self, node: Node, alerts: SavedAlerts, cursors: Cursors) -> None:
        self._node, self._saved, self._cursors = node, alerts, cursors
        self._alerts = _Topic("incident", (), alerts.last_seq, alerts.after, Counts.alert)
        self._events = _Topic(
            "area_event", ("area events",), alerts.events.last, alerts.events.after, Counts.notice
        )
        self._gaps = _Topic("gap", ("gaps",), alerts.gaps.last, alerts.gaps.after, Counts.gap)
        self._lease = Lease(node, lambda: alerts.time)
        self._charts = Charts(node.registry)
        self._trying_since: dict[_Sender, float] = {}

    async def run(self) -> None:
        """Keep the senders that the registry calls for."""
        running: dict[_Sender, asyncio.Task[None]] = {}
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._lease.keep())
                while True:
                    wanted = self._wanted()
                    for gone in running.keys() - wanted:
                        running.pop(gone).cancel()
                    for new in wanted - running.keys():
                        running[new] = group.create_task(self._send_all(new))
                    self._report()
                    await asyncio.sleep(_REGISTRY_POLL_S)
        finally:
            _FAILING.clear()
            self._node.facts.pop("webhooks", None)

    def _hooks(self) -> list[tuple[str, Webhook]]:
        return [(o.id, hook) for o in self._node.registry.operators.values() for hook in o.webhooks]

    def _wanted(self) -> set[_Sender]:
        if self._node.registry.restored:
            return set()
        return {
            _Sender(name, hook, topic, since)
            for name, hook in self._hooks()
            for is_wanted, topic, since in [
                (hook.filters.incidents, self._alerts, hook.since),
                (hook.area_events, self._events, hook.area_events_since),
                (hook.coverage, self._gaps, hook.coverage_since),
            ]
            if is_wanted and not hook.gone
        }

    def _report(self) -> None:
        node, hooks = self._node, self._hooks()
        limit = node.now() - FAILING_S
        stuck = {sender[:2] for sender, since in self._trying_since.items() if since < limit}
        failing = Counter(name for name, hook in hooks if hook.gone or (name, hook) in stuck)
        _FAILING.clear()
        for name, _ in hooks:
            _FAILING.labels(name).set(failing[name])
        if node.registry.restored and hooks:
            node.facts["webhooks"] = "held until `skywatch webhooks resume`"
        elif failing:
            node.facts["webhooks"] = f"{failing.total()} failing"
        else:
            node.facts.pop("webhooks", None)

    async def _send_all(self, sender: _Sender) -> None:
        operator, hook, topic, _ = sender
        name = _digest(operator, hook.url, *topic.key)
        seq = await self._start(sender, await self._cursors.get(name))
        await self._cursors.advance(name, seq)
        bodies = Bodies(self._node, self._saved, self._charts, operator, hook, topic.kind)
        await bodies.resume(await topic.after(operator, seq) if seq < topic.last(operator) else [])
        async with contextlib.aclosing(Endpoint(hook.url)) as http:
            with contextlib.suppress(_Gone):
                while True:
                    messages = await _within(bodies.remind_in_s(), topic.after(operator, seq))
                    saved_at = self._node.now()
                    for message in messages:
                        if text := await bodies.of(message):
                            await self._send(http, sender, message.seqs[operator], text)
                        seq = message.seqs[operator]
                        if self._node.now() - saved_at > SAVE_CURSOR_S:
                            await self._cursors.advance(name, seq)
                            saved_at = self._node.now()
                    await self._cursors.advance(name, seq)
                    if text := bodies.reminder():
                        await self._send(http, sender, seq, text)
        await self._cursors.advance(name, seq)
        await self._node.registry.edit(
            lambda r: edits.mark_gone(r, operator, hook), self._node.name
        )

    async def _start(self, sender: _Sender, cursor: int | None) -> int:
        """The address may have a cursor from before it was removed and added again."""
        operator, _, topic, since = sender
        if since is None:
            return topic.last(operator) if cursor is None else cursor
        return max(cursor or 0, topic.last_of(await self._saved.seqs_at(since), operator))

    async def _message_id(self, sender: _Sender, seq: int) -> str:
        """It names the cluster that saved the message, so a restore does not change it."""
        operator, _, topic, _ = sender
        origin = self._node.layout.cluster_id
        for earlier in reversed(self._node.registry.predecessors):
            if seq <= topic.last_of(await self._saved.seqs_at(earlier.step), operator):
                origin = earlier.cluster_id
        return f"msg_{_digest(origin, operator, *topic.key)}_{seq}"

    async def _send(self, http: Endpoint, sender: _Sender, seq: int, text: str) -> None:
        """Until it is accepted, or else the endpoint says that it is gone."""
        self._trying_since[sender], pause_s = self._node.now(), FIRST_RETRY_S
        try:
            message_id = await self._message_id(sender, seq)
            while failure := await self._attempt(http, sender, message_id, text):
                # The address stays out of the log, since it often holds a secret.
                self._node.log.warning("webhook failed", operator=sender.operator, why=failure.why)
                if failure.gone:
                    raise _Gone
                await asyncio.sleep(max(pause_s, min(failure.retry_after_s, LONGEST_RETRY_AFTER_S)))
                pause_s = min(2 * pause_s, LAST_RETRY_S)
        finally:
            del self._trying_since[sender]

    async def _attempt(
        self, http: Endpoint, sender: _Sender, message_id: str, text: str
    ) -> _Failure | None:
        while not (self._lease.held() and sender in self._wanted()):
            await asyncio.sleep(_REGISTRY_POLL_S)
        hook = sender.hook
        time = datetime.fromtimestamp(int(self._node.now()), UTC)
        try:
            headers = {
                "content-type": "application/json",
                "webhook-id": message_id,
                "webhook-timestamp": str(int(time.timestamp())),
                "webhook-signature": " ".join(
                    standardwebhooks.Webhook(secret).sign(message_id, time, text)
                    for secret in hook.secrets(time.timestamp())
                ),
            }
            status, retry_after = await http.post(text, headers)
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            return _Failure(type(error).__name__)
        if 200 <= status < 300:
            return None
        wait_s = retry_after_s(retry_after, self._node.now())
        return _Failure(f"status {status}", status == HTTPStatus.GONE, wait_s)


def retry_after_s(header: str, now: float) -> float:
    """It holds seconds or a date. Anything else asks for no wait."""
    try:
        return (
            float(header) if header.isdigit() else parsedate_to_datetime(header).timestamp() - now
        )
    except (ValueError, OverflowError):
        return 0.0


async def _within(seconds: float | None, coming: Awaitable[Sequence[Message]]) -> Sequence[Message]:
    """Returns none if they take longer."""
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(coming, seconds)
    return []


def _digest(*parts: str) -> str:
    return hashlib.sha256(msgspec.json.encode(parts)).hexdigest()[:16]
