"""The gateway node."""

import asyncio

from aiohttp import web
from prometheus_client import Gauge

from skywatch.base.http_server import discreet_runner
from skywatch.cluster.audit.ledger import AuditLedger
from skywatch.cluster.lease import Lease
from skywatch.cluster.logs import ACKS, ALERTS, AUDIT, MARKS
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import LATE_S
from skywatch.core.engine.tables import verdict_table
from skywatch.live.delivery import answers
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.heartbeat import Heartbeats
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.gateway import sheets, track_json
from skywatch.live.gateway.addresses import Addresses
from skywatch.live.gateway.app import make_app
from skywatch.live.gateway.census import count_receivers
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.gateway import Gateway
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.marks import Marks
from skywatch.live.gateway.pulse import Pulse
from skywatch.live.gateway.rivals import Rivals

IDLE_CONNECTION_S = 30.0
"""A connection is closed if it takes longer over the head of its first request, or of its next."""


def warm() -> None:
    verdict_table()
    answers.warm()
    track_json.warm()
    sheets.warm()


async def run(node: Node) -> None:
    async with asyncio.TaskGroup() as group:
        gateway = await open_gateway(node, group)
        group.create_task(count_receivers(node))
        lag = Gauge("skywatch_gateway_lag_seconds", "How far behind the slowest shard is here")
        lag.set_function(lambda: node.now() - gateway.feed.judged_through())
        stalled = Gauge("skywatch_alerts_stalled", "1 while alerts are not arriving here")
        stalled.set_function(gateway.alerts_stalled)
        runner = make_runner(gateway)
        await runner.setup()
        try:
            tls = node.config.public_tls
            port, context = node.spec.ports["api"], tls.server_context() if tls else None
            if tls:
                group.create_task(gateway.addresses.exchange(tls.cert))
            await web.TCPSite(runner, node.config.listen, port, ssl_context=context).start()
            node.ready(
                lambda: "a shard's verdicts are not arriving" if gateway.feed.stalled() else None,
                lambda: "alerts are not arriving" if gateway.alerts_stalled() else None,
                runner.app[INDEX].problem,
            )
            await asyncio.Future()
        finally:
            await runner.cleanup()


def make_runner(gateway: Gateway) -> web.AppRunner:
    app = make_app(gateway)
    return discreet_runner(app, handler_cancellation=True, keepalive_timeout=IDLE_CONNECTION_S)


async def open_gateway(node: Node, group: asyncio.TaskGroup) -> Gateway:
    """Find where the logs end, and follow them in `group`. Until then nothing can be answered."""
    store = node.store
    feed = Feed(node)
    await feed.find_end()
    group.create_task(feed.follow())
    group.create_task(node.way.claim_while(lambda: node.now() - feed.issued() > LATE_S))
    alerts = await SavedAlerts.load(await store.log(ALERTS))
    marks, heartbeats = Marks(await store.ledger(MARKS)), Heartbeats(alerts)
    rivals, pulse = Rivals(node, feed), Pulse()
    group.create_task(pulse.run())
    group.create_task(heartbeats.follow(store.bus))
    for following in (alerts.follow(), marks.follow(), rivals.watch(), rivals.compare()):
        group.create_task(following)
    lease = Lease(node, lambda: max(feed.issued(), alerts.time))
    group.create_task(lease.keep())
    acks, audit = await asyncio.gather(store.ledger(ACKS), store.ledger(AUDIT))
    return Gateway(
        node,
        feed,
        alerts,
        heartbeats,
        Cursors(acks),
        marks,
        rivals,
        lease,
        Addresses(node),
        AuditLedger(audit),
        pulse,
    )
