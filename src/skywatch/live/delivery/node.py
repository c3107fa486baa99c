"""The dispatcher node. A standby follows the alert log, which holds all that a tenure needs."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from skywatch.cluster.logs import ALERTS, INTERFERENCE, INTERFERENCE_DAYS, PAGES, WEBHOOKS
from skywatch.cluster.node import Check, Node
from skywatch.live.delivery.outpacing import Outpacing
from skywatch.live.delivery.poster_link import Posters
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.tenure import Tenure
from skywatch.live.delivery.watcher_link import Hosts, Processes
from skywatch.live.delivery.webhooks import post_all
from skywatch.storage.log import Duty

MAX_LAG_S = 2.0
CAUGHT_UP_STEPS = 20
"""A standby is ready with no more than these to read. A busy dispatcher saves ten a second."""


async def run(node: Node) -> None:
    async with (
        contextlib.aclosing(Processes(node.facts)) as processes,
        contextlib.aclosing(Posters(node)) as posters,
        asyncio.TaskGroup() as group,
    ):
        group.create_task(processes.keep_spare())
        group.create_task(posters.keep_spare())
        await serve(node, processes, posters.post, posters.problem)


async def serve(
    node: Node, hosts: Hosts, post: Callable[[Node], Awaitable[None]] = post_all, *checks: Check
) -> None:
    log = await node.store.log(ALERTS)
    # A new one has no leader at first.
    ledgers = WEBHOOKS, PAGES, INTERFERENCE, INTERFERENCE_DAYS
    await asyncio.gather(*map(node.store.ledger, ledgers))
    alerts = await SavedAlerts.load(log)
    outpacing = Outpacing(node, alerts)
    duty: Duty = Duty(
        node.store.bus,
        log,
        node.group.index(node.spec),
        lambda: alerts.number >= (duty.rival_last or 0) - CAUGHT_UP_STEPS,
        lambda: outpacing.is_shown,
        hands_back=node.hands_back,
    )
    tenure: Tenure | None = None
    node.ready(
        lambda: "behind the shards" if tenure and node.now() - tenure.issued > MAX_LAG_S else None,
        *checks,
    )
    async with asyncio.TaskGroup() as group:
        group.create_task(alerts.follow())
        group.create_task(outpacing.watch())
        while True:
            tenure, node.facts["duty"] = None, "standby"
            await hosts.prepare()
            async with duty.tenure() as writer:
                tenure, node.facts["duty"] = Tenure(node, hosts), "active"
                node.log.info("took over", entry=writer.last)
                await tenure.run(alerts, writer, lambda: post(node))
