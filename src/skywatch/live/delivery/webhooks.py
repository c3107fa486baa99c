"""Alerts, area events and gaps posted to operators' endpoints, as Standard Webhooks specifies.

A standard endpoint has a task and a cursor for each of the three, so a dead one holds up no other.
A message is posted until it is accepted, and only then the next. It can arrive twice, under one
`webhook-id`. Alertmanager and Slack have one task, which posts the pages that those amount to.
"""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import partial
from http import HTTPStatus
from typing import NamedTuple, TypeAlias

import aiohttp
import standardwebhooks
from prometheus_client import Gauge

from skywatch.cluster import edits
from skywatch.cluster.lease import Lease
from skywatch.cluster.logs import ALERTS, PAGES, WEBHOOKS
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Filters, Webhook
from skywatch.formats.alerts import Alert, Delivery
from skywatch.live.airspace.chart import Charts
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.heartbeat import Heartbeats, Job
from skywatch.live.delivery.paging.bodies import Bodies
from skywatch.live.delivery.paging.books import Books, Line, book_of, digest
from skywatch.live.delivery.paging.pager import Pager
from skywatch.live.delivery.paging.pages import Page, of_incident
from skywatch.live.delivery.paging.topics import Topic, Topics, is_over, matters
from skywatch.live.delivery.posting import Endpoint
from skywatch.live.delivery.saved import SavedAlerts

FIRST_RETRY_S, LAST_RETRY_S = 0.5, 60.0
LONGEST_RETRY_AFTER_S = 3600.0
FAILING_S = 2.0
SAVE_CURSOR_S = 0.5
"""A successor posts again what was accepted in this long."""
_LATE_S = 2.0  # by which events may trail alerts
_POLL_S = 0.25

_FAILING = Gauge(
    "skywatch_webhooks_failing",
    f"Endpoints that are gone, or have not accepted a message in {FAILING_S:g} s of trying",
    ["operator"],
)


class _Sender(NamedTuple):
    operator: str
    hook: Webhook
    starts: tuple[tuple[Topic, int | None], ...]  # its topics, each from a step of the alert log

    def cursor(self, topic: Topic) -> str:
        return digest(self.operator, self.hook.url, *topic.key)


Failing: TypeAlias = dict[str, int]
"""How many of each operator's endpoints are, for those that have any."""
_Send: TypeAlias = Callable[[str, str], Awaitable[None]]  # a message's id and text


class _Failure(NamedTuple):
    why: str
    gone: bool = False
    retry_after_s: float = 0.0


class _Gone(Exception):
    """The endpoint answered 410."""


async def post_all(
    node: Node,
    tell: Callable[[Failing], None] | None = None,
    is_on_duty: Callable[[], bool] = lambda: True,
) -> None:
    """Unless it has another to `tell` of the endpoints that fail, it shows them itself."""
    alerts = await SavedAlerts.load(await node.store.log(ALERTS))
    async with asyncio.TaskGroup() as group:
        group.create_task(alerts.follow())
        group.create_task((beats := Heartbeats(alerts)).follow(node.store.bus))
        while not is_on_duty():
            await asyncio.sleep(_POLL_S / 5)
        await Webhooks(node, alerts, beats, is_on_duty).run(tell or partial(show, node))


def show(node: Node, failing: Failing) -> None:
    """In the node's metrics and its status."""
    _FAILING.clear()
    for name, count in failing.items():
        _FAILING.labels(name).set(count)
    if node.registry.restored and failing:
        node.facts["webhooks"] = "held until `skywatch webhooks resume`"
    elif total := sum(failing.values()):
        node.facts["webhooks"] = f"{total} failing"
    else:
        node.facts.pop("webhooks", None)


class Webhooks:
    def __init__(
        self, node: Node, alerts: SavedAlerts, beats: Heartbeats, is_on_duty: Callable[[], bool]
    ) -> None:
        self._node, self._saved, self._topics = node, alerts, Topics(alerts, node.now)
        self._lease = Lease(node, lambda: alerts.time)
        self._charts, self._is_on_duty = Charts(node.registry), is_on_duty
        self._are_events_late = lambda: beats.through(Job.EVENTS) < beats.through() - _LATE_S
        self._trying_since: dict[_Sender, float] = {}

    async def run(self, tell: Callable[[Failing], None]) -> None:
        """Keep the senders that the registry calls for."""
        self._cursors = Cursors(await self._node.store.ledger(WEBHOOKS))
        self._books = Books(await self._node.store.ledger(PAGES))
        await self._books.read()
        await self._saved.catch_up()  # or a page in a book could be of something not yet known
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
                    tell(self._failing())
                    if self._may_post():
                        await self._books.drop_all_but({book_of(*each) for each in self._hooks()})
                    await asyncio.sleep(_POLL_S)
        finally:
            tell({})

    def _may_post(self) -> bool:
        return self._lease.held() and self._is_on_duty()

    def _hooks(self) -> list[tuple[str, Webhook]]:
        return [(o.id, hook) for o in self._node.registry.operators.values() for hook in o.webhooks]

    def _wanted(self) -> set[_Sender]:
        if self._node.registry.restored:
            return set()
        wanted = set[_Sender]()
        for name, hook in (each for each in self._hooks() if not each[1].gone):
            topics = [
                (hook.filters.incidents, self._topics.alerts, hook.since),
                (hook.area_events, self._topics.events, hook.area_events_since),
                (hook.coverage, self._topics.gaps, hook.coverage_since),
            ]
            starts = tuple((topic, since) for is_wanted, topic, since in topics if is_wanted)
            groups = [(each,) for each in starts] if hook.format == "standard" else [starts]
            wanted.update(_Sender(name, hook, each) for each in groups)
        return wanted

    def _failing(self) -> Failing:
        limit, hooks = self._node.now() - FAILING_S, self._hooks()
        stuck = {sender[:2] for sender, since in self._trying_since.items() if since < limit}
        failing = Counter(name for name, hook in hooks if hook.gone or (name, hook) in stuck)
        return {name: failing[name] for name, _ in hooks}

    async def _send_all(self, sender: _Sender) -> None:
        operator, hook, starts = sender
        seqs = {topic: await self._start(sender, topic, since) for topic, since in starts}
        bodies = Bodies(self._node, self._charts, operator)
        post = self._post_messages if hook.format == "standard" else self._post_pages
        async with contextlib.aclosing(Endpoint(hook.url)) as http:
            with contextlib.suppress(_Gone):
                await post(sender, seqs, bodies, partial(self._send, http, sender))
        await self._node.registry.edit(
            lambda r: edits.mark_gone(r, operator, hook), self._node.name
        )

    async def _post_messages(
        self, sender: _Sender, seqs: dict[Topic, int], bodies: Bodies, send: _Send
    ) -> None:
        operator, ((topic, seq),) = sender.operator, seqs.items()
        with contextlib.suppress(_Gone):  # so that what it did accept is saved
            while True:
                messages, saved_at = await topic.after(operator, seq), self._node.now()
                for message in messages:
                    message_id = await self._id(operator, topic, message.seqs[operator])
                    word = partial(bodies.of_message, topic.kind, message)
                    if not isinstance(message, Delivery):
                        await send(message_id, await asyncio.to_thread(word))
                    elif self._passes(sender, message.alert):
                        await send(message_id, word())
                        await self._note(sender, topic, message)
                    seq = message.seqs[operator]
                    if self._node.now() - saved_at > SAVE_CURSOR_S:
                        await self._cursors.advance(sender.cursor(topic), seq)
                        saved_at = self._node.now()
                await self._cursors.advance(sender.cursor(topic), seq)
        await self._cursors.advance(sender.cursor(topic), seq)

    def _passes(self, sender: _Sender, alert: Alert) -> bool:
        """An incident's first alert that matters is always posted, and so then is its end."""
        if alert.incident in self._books.of(book_of(*sender[:2])):
            return sender.hook.filters.updates or alert.state != "updated"
        return matters(alert, sender.hook.filters)

    async def _note(self, sender: _Sender, topic: Topic, message: Delivery) -> None:
        """Only an address with filters needs to know which incidents it has been posted.

        The cursor moves first, or a successor would pass earlier alerts by this later book.
        """
        book, alert = book_of(*sender[:2]), message.alert
        is_kept = sender.hook.filters != Filters() and not is_over(alert)
        if is_kept != (alert.incident in self._books.of(book)):
            await self._cursors.advance(sender.cursor(topic), message.seqs[sender.operator])
            line = Line(of_incident(alert, None)) if is_kept else None
            await self._books.write(book, {alert.incident: line})

    async def _post_pages(
        self, sender: _Sender, seqs: dict[Topic, int], bodies: Bodies, send: _Send
    ) -> None:
        async def post(pages: list[Page]) -> None:
            text = bodies.of_pages(hook.format, pages)
            await send(f"msg_{digest(text)}", text)

        async def save_cursor(topic: Topic, seq: int) -> None:
            await self._cursors.advance(sender.cursor(topic), seq)

        operator, hook, _ = sender
        known = book_of(operator, hook), self._books, self._topics, seqs
        pager = Pager(operator, hook, *known, self._node.now, bodies.page, post, save_cursor)
        pager.are_events_late = self._are_events_late
        while True:
            if not (self._may_post() and await pager.turn()):
                await asyncio.sleep(_POLL_S)

    async def _start(self, sender: _Sender, topic: Topic, since: int | None) -> int:
        """The address may have a cursor from before it was removed and added again."""
        operator, seq = sender.operator, await self._cursors.get(sender.cursor(topic))
        if since is not None:
            seq = max(seq or 0, topic.last_of(await self._saved.seqs_at(since), operator))
        seq = topic.last(operator) if seq is None else seq
        await self._cursors.advance(sender.cursor(topic), seq)
        return seq

    async def _id(self, operator: str, topic: Topic, seq: int) -> str:
        """It names the cluster that saved the message, so a restore does not change it."""
        origin = self._node.layout.cluster_id
        for earlier in reversed(self._node.registry.predecessors):
            if seq <= topic.last_of(await self._saved.seqs_at(earlier.step), operator):
                origin = earlier.cluster_id
        return f"msg_{digest(origin, operator, *topic.key)}_{seq}"

    async def _send(self, http: Endpoint, sender: _Sender, message_id: str, text: str) -> None:
        """Until it is accepted, or else the endpoint says that it is gone."""
        self._trying_since[sender], pause_s = self._node.now(), FIRST_RETRY_S
        try:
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
        while not (self._may_post() and sender in self._wanted()):
            await asyncio.sleep(_POLL_S)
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
