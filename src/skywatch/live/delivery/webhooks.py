"""Alerts posted to operators' endpoints, signed as Standard Webhooks specifies.

Each endpoint has a task and a cursor of its own, so a dead one holds up no other. An alert is
posted until it is accepted, and only then the next. It can arrive twice, under one `webhook-id`.
"""

import asyncio
import hashlib
from collections.abc import Callable
from datetime import UTC, datetime

import aiohttp
import msgspec
import standardwebhooks
import structlog
from prometheus_client import Gauge

from skywatch.cluster.registry import Registry, Webhook
from skywatch.formats.alerts import Delivery
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.saved import SavedAlerts

ATTEMPT_S = 15.0
FIRST_RETRY_S, LAST_RETRY_S = 0.5, 60.0
_REGISTRY_POLL_S = 0.25

_FAILING = Gauge("skywatch_webhooks_failing", "Endpoints whose last attempt failed", ["operator"])


class Webhooks:
    def __init__(
        self, cluster: str, alerts: SavedAlerts, cursors: Cursors, now: Callable[[], float]
    ) -> None:
        self._cluster, self._alerts, self._cursors, self._now = cluster, alerts, cursors, now

    async def run(self, registry: Registry) -> None:
        """Keep one sender for each webhook that the registry holds."""
        senders: dict[tuple[str, Webhook], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                wanted = {(o.id, hook) for o in registry.operators.values() for hook in o.webhooks}
                for gone in senders.keys() - wanted:
                    senders.pop(gone).cancel()
                for new in wanted - senders.keys():
                    senders[new] = group.create_task(self._send_all(*new))
                await asyncio.sleep(_REGISTRY_POLL_S)

    async def _send_all(self, operator: str, hook: Webhook) -> None:
        name = _digest(operator, hook.url)
        first = self._alerts.last_seq(operator)  # a new endpoint is not sent the past
        if (seq := await self._cursors.get(name)) is None:
            await self._cursors.advance(name, seq := first)
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(ATTEMPT_S)) as http:
            while True:
                for delivery in await self._alerts.after(operator, seq):
                    await self._send(http, operator, hook, delivery)
                    seq += 1
                await self._cursors.advance(name, seq)

    async def _send(
        self, http: aiohttp.ClientSession, operator: str, hook: Webhook, delivery: Delivery
    ) -> None:
        message_id = f"msg_{_digest(self._cluster, operator)}_{delivery.seqs[operator]}"
        body = {
            "type": f"incident.{delivery.alert.state}",
            "timestamp": datetime.fromtimestamp(delivery.alert.issued, UTC),
            "data": delivery.for_operator(operator),
        }
        text, pause_s = msgspec.json.encode(body).decode(), FIRST_RETRY_S
        while failure := await self._attempt(http, hook, message_id, text):
            # The address stays out of the log, since it often holds a secret.
            structlog.get_logger().warning("webhook failed", operator=operator, why=failure)
            with _FAILING.labels(operator).track_inprogress():
                await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s, LAST_RETRY_S)

    async def _attempt(
        self, http: aiohttp.ClientSession, hook: Webhook, message_id: str, text: str
    ) -> str | None:
        """Why the attempt failed, if it did."""
        time = datetime.fromtimestamp(int(self._now()), UTC)
        try:
            headers = {
                "content-type": "application/json",
                "webhook-id": message_id,
                "webhook-timestamp": str(int(time.timestamp())),
                "webhook-signature": standardwebhooks.Webhook(hook.secret).sign(
                    message_id, time, text
                ),
            }
            async with http.post(
                hook.url, data=text, headers=headers, allow_redirects=False
            ) as reply:
                return None if 200 <= reply.status < 300 else f"status {reply.status}"
        except (aiohttp.ClientError, TimeoutError, ValueError) as error:
            return type(error).__name__


def _digest(*parts: str) -> str:
    return hashlib.sha256(msgspec.json.encode(parts)).hexdigest()[:16]
